// How a guest learns that the whole job has exited with 0. The machines agree on their exit code
// before machine 0 writes the report, which may yet fail.
#pragma once

#include "launch/run_options.h"

namespace sluice::launch {

inline constexpr const char* kSuccessKey = "success";  // in the question, and in its answer

// Asks at the join's port, and waits for JoinHost::confirm_success(). False in any doubt.
bool is_success_confirmed(const RunOptions& options);

}  // namespace sluice::launch
