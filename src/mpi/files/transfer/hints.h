// The hints that steer reads and writes. They have the names that they have in MPICH,
// and they never change what a call reads or writes.
#pragma once

#include <vector>

#include "mpi/files/transfer/collective_file_call.h"
#include "mpi/objects/info.h"

namespace sluice::mpi {

struct Hints {
  enum class Use : int { kAutomatic, kAlways, kNever };

  // Collective. All ranks must work with the same hints, so the first rank's count. A value that
  // makes no sense is ignored.
  void update(CollectiveFileCall& call, MPI_Info info);
  Ref<Info> as_info(const Communicator& ranks) const;

  // The ranks that read and write for the others, spread over the machines. Rank 0 is the first.
  std::vector<int> aggregators(const Communicator& ranks) const;

  bool operator==(const Hints&) const = default;

  int window_bytes = 16 * kMiB;
  int most_aggregators = INT32_MAX;
  int aggregators_per_machine = 1;
  Use two_phase_reads = Use::kAutomatic;
  Use two_phase_writes = Use::kAutomatic;
  // The program makes only collective calls, so only aggregators need to see the file.
  int is_only_collective = false;
};

}  // namespace sluice::mpi
