// Runs a command from within a user's process, which must not notice: it gets no SIGCHLD, its
// wait() finds no child of ours, and its memory is not copied.
#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "base/types.h"

namespace sluice::os {

// What a shell's command prints. It is killed after the limit, or once `must_stop` is set. Call it
// on a thread that has all signals blocked. Throws std::system_error.
std::string output_of_unseen(const std::string& command,
                             const std::vector<std::string>& environment, Duration limit,
                             const std::atomic<bool>& must_stop);

}  // namespace sluice::os
