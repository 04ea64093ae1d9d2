// The job's ranks, on a communicator of our own, which the program's wildcards cannot match.
#pragma once

#include <mpi.h>

#include <stdexcept>
#include <string>
#include <vector>

#include "base/function_ref.h"
#include "base/types.h"

namespace sluice::checkpoint {

// All ranks throw this together, with the same text.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The same, where going on would hang the job or leave it unprotected. It ends the job.
struct FatalRefusal : Refusal {
  using Refusal::Refusal;
};

// MPI has failed, and so has the job.
struct MpiError {
  int code;
};

inline void check_mpi(int code) {
  if (code != MPI_SUCCESS) throw MpiError{code};
}

// What has gone wrong on this rank alone, or nothing. It must go on taking part.
std::string trouble_of(FunctionRef<void()> work);

class Team {
 public:
  Team();

  MPI_Comm comm() const { return comm_; }
  RankId rank() const { return rank_; }
  RankId size() const { return size_; }
  RankId first_rank_on_this_machine() const;

  void say(const std::string& line) const;  // once for the job

  // The lowest rank's that has any.
  std::string first_trouble(const std::string& own) const;
  // Throws that as a Refusal.
  void agree(const std::string& own_trouble) const;
  void do_together(FunctionRef<void()> work) const { agree(trouble_of(work)); }

  bool any(bool own) const;
  std::string broadcast(std::string text, RankId root = 0) const;
  std::uint64_t broadcast(std::uint64_t number) const;

  std::vector<std::uint64_t> gather_one(std::uint64_t own) const;
  // All ranks' items, in the order of the ranks.
  template <class Item>
  std::vector<Item> gather(const std::vector<Item>& own) const {
    static_assert(std::is_trivially_copyable_v<Item>);
    std::vector<Item> all;
    gather_bytes(std::as_bytes(std::span(own)), [&](std::size_t bytes) -> void* {
      all.resize(bytes / sizeof(Item));
      return all.data();
    });
    return all;
  }

 private:
  void gather_bytes(ConstBytes own, FunctionRef<void*(std::size_t)> make_room) const;

  MPI_Comm comm_ = MPI_COMM_NULL;
  RankId rank_ = 0;
  RankId size_ = 0;
};

}  // namespace sluice::checkpoint
