// The file pointer that all ranks of a file share.
//
// A rank must be able to move it while the others compute. So the etypes by which single ranks have
// advanced it are counted in a hidden file beside the real one, under a lock. That count only ever
// grows. What collective calls do to the pointer is kept apart, in a number that every rank knows,
// and those calls learn the count by adding up what each rank has added. A program that uses only
// them therefore needs neither the hidden file nor locks.
#pragma once

#include "mpi/files/transfer/collective_file_call.h"
#include "mpi/files/transfer/disk_file.h"

namespace sluice::mpi {

class SharedPointer {
 public:
  // The ranks give the same number, which tells this opening of the file from any other.
  SharedPointer(const DiskFile& file, std::uint64_t opening, MPI_Offset position);

  // Returns where it was.
  MPI_Offset advance(const char* call, MPI_Offset etypes);

  // Collective, and each begins with an agreement.
  MPI_Offset advance_in_rank_order(CollectiveFileCall& call, MPI_Offset etypes);
  MPI_Offset position(CollectiveFileCall& call);
  void move_to_first_ranks(CollectiveFileCall& call, MPI_Offset position);

  // Once no rank uses the pointer any more.
  void remove_hidden_file();

 private:
  DiskFile count_;
  std::atomic<std::uint64_t> added_here_ = 0;
  std::atomic<std::uint64_t> position_less_count_;  // the pointer minus the count, modulo 2^64
};

}  // namespace sluice::mpi
