// Collectives on intercommunicators and graphs, persistent and large-count ones, and collective
// file calls. In each, a rank gives a block to every peer and gets one back. The blocks are
// recorded as messages, so the checker's rules for delivery apply to them.
#pragma once

#include "recorded_mpi.h"

namespace sluice_test {

inline constexpr Call kCollectives[] = {Call::kInterAlltoall,
                                        Call::kInterAllreduce,
                                        Call::kNeighborAlltoall,
                                        Call::kPersistentAlltoall,
                                        Call::kLargeCountAlltoall,
                                        Call::kFileCollective,
                                        Call::kNonblockingFileCollective};

class RecordedCollectives {
 public:
  // Collective over `comm`, as are Run() and Close(). The file is created.
  RecordedCollectives(RecordedMpi& mpi, MPI_Comm comm, const std::string& file_name);
  RecordedCollectives(const RecordedCollectives&) = delete;

  void Run(Call call);
  void Close();
  // For after a failure: tries each call once more.
  void CallEverything();

 private:
  void OpenFile(const std::string& name);
  void SumOfOtherSide();
  // Each returns the first error. The blocks go from sent_ to received_.
  int Exchange(Call call);
  int ExchangeThroughFile(bool is_blocking);

  RecordedMpi& mpi_;
  MPI_Comm comm_, inter_, graph_;
  int rank_ = 0, size_ = 0;
  std::vector<int> members_, other_side_;  // as ranks of the world
  Bytes sent_, received_;
  std::vector<double> terms_, sums_;
  MPI_Request persistent_;
  MPI_File writer_, reader_;
};

}  // namespace sluice_test
