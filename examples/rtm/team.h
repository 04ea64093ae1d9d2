#pragma once

#include <mpi.h>

#include <algorithm>

#include "grid.h"

namespace rtm {

// About four ranks that work on one shot together, each on a strip of the grid.
class Team {
 public:
  Team(int rank, int ranks) : count_(std::max(ranks / 4, 1)), number_(rank * count_ / ranks) {
    MPI_Comm_split(MPI_COMM_WORLD, number_, rank, &comm_);
    MPI_Comm_rank(comm_, &member_);
    MPI_Comm_size(comm_, &members_);
  }
  ~Team() { MPI_Comm_free(&comm_); }
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;

  [[nodiscard]] int count() const { return count_; }
  [[nodiscard]] int number() const { return number_; }
  [[nodiscard]] MPI_Comm comm() const { return comm_; }
  [[nodiscard]] Strip strip() const { return Strip::share(member_, members_); }
  [[nodiscard]] int left() const { return member_ > 0 ? member_ - 1 : MPI_PROC_NULL; }
  [[nodiscard]] int right() const { return member_ + 1 < members_ ? member_ + 1 : MPI_PROC_NULL; }

 private:
  int count_;
  int number_;
  MPI_Comm comm_ = MPI_COMM_NULL;
  int member_ = 0;
  int members_ = 0;
};

}  // namespace rtm
