// A collective call on a file or a window, as one of its ranks makes it.
//
// Any rank may meet an error, in its arguments or in the system. If it simply left the call,
// the others would wait for it for ever. So it only notes the error and goes on, and at the ranks'
// next agreement the call fails on all of them with the same class.
#pragma once

#include <optional>

#include "base/function_ref.h"
#include "mpi/objects/communicator/communicator.h"

namespace sluice::mpi {

// An agreement is an allreduce that also tells every rank whether any has met an error. Each rank
// gives these three numbers, and gets their minimum, maximum and sum over all ranks.
struct Tally {
  std::uint64_t least = UINT64_MAX;
  std::uint64_t most = 0;
  std::uint64_t sum = 0;
};

class JointCall {
 public:
  // `ranks` is the own communicator of the `subject`, which is "file" or "window".
  JointCall(const char* name, Communicator& ranks, const char* subject)
      : name_(name), ranks_(ranks), subject_(subject) {}

  const char* name() const { return name_; }
  Communicator& ranks() const { return ranks_; }
  bool is_first_rank() const { return ranks_.rank() == 0; }

  // Notes the work's error, unless that is the job's failure. After one, it does no more work.
  void attempt(FunctionRef<void()> work);
  const std::optional<Error>& own_error() const { return error_; }
  // For work without which this rank cannot reach the next agreement. If it finds no memory, the
  // job fails, since the others would take this rank's next call for the rest of this one.
  void run_or_fail_job(FunctionRef<void()> work) const;

  // The rest are collective. These two fail if any rank has noted an error.
  Tally agree(Tally own = {});
  void agree_that_all_gave(std::int64_t value, const char* what);

  void add_up(std::span<std::uint64_t> values);
  std::uint64_t sum_of_lower_ranks(std::uint64_t own);
  void barrier();
  void allgather(ConstBytes own, Bytes all);
  void broadcast(Bytes data, int root = 0);

 private:
  [[noreturn]] void fail_as(int rank);

  const char* name_;
  Communicator& ranks_;
  const char* subject_;
  std::optional<Error> error_;
};

}  // namespace sluice::mpi
