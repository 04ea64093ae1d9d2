// The descriptors whose closing would tell another launcher that this rank has died.
#pragma once

#include <sys/types.h>

#include <vector>

namespace sluice {

// The program may put a pipe of its own in a stream's place, and later wait for its reader to see
// the end. So our processes get, instead of such a pipe, the standard error that it started with.
// That is kept from the library's loading until MPI_Init is done with it.
void keep_first_streams();
void release_first_streams();
int stream_to_lend(int stream);

// Standard output and error, and up to two more. MPICH's mpiexec leaves each rank spare copies of
// its two pipes, which are the last ones if a wrapper has sent the output elsewhere.
std::vector<int> output_streams(pid_t launcher);

}  // namespace sluice
