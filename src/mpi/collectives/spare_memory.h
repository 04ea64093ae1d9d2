// A block of the heap that a rank holds so that it can give it up for a collective call.
//
// If one rank alone is refused for lack of memory, it cannot call again, since nothing tells that
// from its next call (call_history.h). So the library makes room itself.
#pragma once

namespace sluice::mpi {

// Does nothing if the rank holds the block already, or the heap has no room for it.
void keep_spare_memory();
// False if the rank did not hold it.
bool give_up_spare_memory();

// For a constructor that is not collective over a communicator, and so has no record_call().
struct SpareMemoryLoan {
  SpareMemoryLoan() { give_up_spare_memory(); }
  SpareMemoryLoan(const SpareMemoryLoan&) = delete;
  ~SpareMemoryLoan() { keep_spare_memory(); }
};

}  // namespace sluice::mpi
