// `sluice run`, in whichever of its three forms the options describe.
#pragma once

#include "launch/run_options.h"

namespace sluice::launch {

// Runs the job and ends this process with its exit code. Throws if the job cannot start.
[[noreturn]] void run_job(const RunOptions& options);

}  // namespace sluice::launch
