// Says which call was given a buffer that cannot be read or written. The rank then dies of its
// SIGSEGV as it would have, with the same core dump.
#pragma once

namespace sluice::mpi {

// It does nothing if the program has a handler of its own.
void explain_faults_in_buffers(int world_rank);

}  // namespace sluice::mpi
