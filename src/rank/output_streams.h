// The descriptors whose closing would tell another launcher that this rank has died.
#pragma once

#include <sys/types.h>

#include <vector>

namespace sluice {

// Standard output and error, and up to two more. MPICH's mpiexec leaves each rank spare copies of
// its two pipes, which are the last ones if a wrapper has sent the output elsewhere.
std::vector<int> output_streams(pid_t launcher);

}  // namespace sluice
