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
  // More let several ranks of a machine write at once; that gain was not measured. It is one
  // because each holds a window in memory. Raise it if one writer cannot fill a machine's path to
  // the disk. See journal/files-of-our-own.md.
  int aggregators_per_machine = 1;
  // Forcing the two phases on sends all access through the aggregators. By default that happens
  // only where the ranks' data is interleaved, since it otherwise adds a copy. No gain was measured
  // for forcing it; try it where few writers suit the file system. See journal/files-of-our-own.md.
  Use two_phase_reads = Use::kAutomatic;
  Use two_phase_writes = Use::kAutomatic;
  // The program makes only collective calls, so only aggregators need to see the file. No gain in
  // speed was measured. It is off because only the program can make that promise. Turn it on if
  // some machines cannot reach the file. See journal/bugs/late-open-writes-other-file.md.
  int is_only_collective = false;
};

}  // namespace sluice::mpi
