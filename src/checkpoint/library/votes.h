// How the ranks come to one view of their clocks, their signals and their background work.
#pragma once

#include "checkpoint/library/team.h"
#include "checkpoint/rules/schedule.h"

namespace sluice::checkpoint {

// The result has the largest of all ranks' values for each.
struct Ballot {
  std::int64_t step_ns = 0;
  std::int64_t is_due = 0;
  std::int64_t is_leaving = 0;
  std::int64_t is_stopping = 0;
  std::int64_t is_ending = 0;
  std::int64_t is_near_deadline = 0;
  std::int64_t owes_death = 0;
  std::int64_t is_sharing = 0;
  // Both, in one result, mean that the ranks are in different calls.
  std::int64_t is_committing = 0;
  std::int64_t finalizing_rank = -1;
};

class Votes {
 public:
  explicit Votes(const Team& team) : team_(team) {}

  void begin(const Ballot& own) {
    own_ = own;
    check_mpi(MPI_Iallreduce(&own_, &result_, kFields, MPI_INT64_T, MPI_MAX, team_.comm(), &open_));
  }

  // Nothing if no vote is open.
  std::optional<Ballot> finish() {
    if (open_ == MPI_REQUEST_NULL) return std::nullopt;
    check_mpi(MPI_Wait(&open_, MPI_STATUS_IGNORE));
    return result_;
  }

  // An open vote is dropped, since its ballots are older than these.
  Ballot hold(Ballot ballot) {
    finish();
    check_mpi(MPI_Allreduce(MPI_IN_PLACE, &ballot, kFields, MPI_INT64_T, MPI_MAX, team_.comm()));
    return ballot;
  }

 private:
  static constexpr int kFields = sizeof(Ballot) / sizeof(std::int64_t);

  const Team& team_;
  Ballot own_;
  Ballot result_;
  MPI_Request open_ = MPI_REQUEST_NULL;
};

}  // namespace sluice::checkpoint
