// The `sluice run` that the user started in a Slurm allocation. It has srun start another on each
// node, and stays as srun's parent, because srun alone would break two promises. It answers SIGTERM
// by killing every task, and it mixes long lines and ignores a full disk.
#pragma once

#include "launch/run_options.h"

namespace sluice::launch {

// srun sets this for its tasks, because we give it --label.
inline constexpr const char* kLabelVariable = "SLURM_LABELIO";
// Set for the `sluice` on each node. It holds the user's value of that one, or nothing.
inline constexpr const char* kBelowSrunVariable = "SLUICE_BELOW_SRUN";

// Runs `sluice` with these arguments on so many nodes, and ends this process with the job's exit
// code. Throws LaunchError if there is no srun.
[[noreturn]] void run_in_allocation(const RunOptions& options, int nodes,
                                    const std::vector<std::string>& arguments);

}  // namespace sluice::launch
