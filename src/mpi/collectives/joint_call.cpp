#include "mpi/collectives/joint_call.h"

#include "mpi/collectives/collective_call.h"
#include "mpi/objects/process.h"
#include "mpi/text.h"

namespace sluice::mpi {
namespace {

// Its text needs memory, so it is made beforehand. Exit handlers may still need it.
const Error& kNoMemory = *new Error(MPI_ERR_NO_MEM, "out of memory");

struct Report {
  Tally tally;
  std::uint64_t first_failed_rank;

  Report operator+(const Report& other) const {
    return {{std::min(tally.least, other.tally.least), std::max(tally.most, other.tally.most),
             tally.sum + other.tally.sum},
            std::min(first_failed_rank, other.first_failed_rank)};
  }
};

template <class Value>
class Adding final : public collective::Reduction {
 public:
  Adding() : Reduction(sizeof(Value)) {}

  void combine(const std::byte* left, const std::byte* right, std::byte* out,
               std::size_t bytes) override {
    for (std::size_t at = 0; at < bytes; at += sizeof(Value)) {
      std::array<Value, 2> operands;
      std::memcpy(&operands[0], left + at, sizeof(Value));
      std::memcpy(&operands[1], right + at, sizeof(Value));
      const Value total = operands[0] + operands[1];
      std::memcpy(out + at, &total, sizeof(Value));
    }
  }
};

using Algorithm = FunctionRef<collective::Step(collective::Operation&)>;

void run(const JointCall& call, Algorithm algorithm) {
  struct Given final : Collective {
    explicit Given(Algorithm given) : start(given) {}
    collective::Step algorithm(collective::Operation& op) override { return start(op); }
    Algorithm start;
  } given(algorithm);
  run_to_end(call.name(), call.ranks(), given);
}

template <class Value>
collective::View view_of(std::span<Value> values) {
  return {std::as_bytes(values).data(), values.size_bytes()};
}

template <class Value>
void add_in_place(const JointCall& call, std::span<Value> values) {
  Adding<Value> adding;
  run(call, [&](collective::Operation& op) {
    return collective::allreduce(op, view_of(values), view_of(values), adding);
  });
}

}  // namespace

void JointCall::attempt(FunctionRef<void()> work) {
  if (error_) return;
  try {
    work();
  } catch (const Error& error) {
    error_ = error;
  } catch (const std::bad_alloc&) {
    error_ = kNoMemory;
  }
}

void JointCall::run_or_fail_job(FunctionRef<void()> work) const {
  try {
    work();
  } catch (const std::bad_alloc&) {
    const Call call(name_);
    runtime().fail("ran out of memory in the middle of a collective call on a file or a window");
    fail_job();
  }
}

Tally JointCall::agree(Tally own) {
  Report report{own, error_ ? std::uint64_t(ranks_.rank()) : UINT64_MAX};
  add_in_place(*this, std::span(&report, 1));
  if (report.first_failed_rank != UINT64_MAX) fail_as(static_cast<int>(report.first_failed_rank));
  return report.tally;
}

void JointCall::fail_as(int rank) {
  struct {
    int error_class;
    char text[MPI_MAX_ERROR_STRING];
  } told{};
  const bool is_own = rank == ranks_.rank();
  if (is_own) {
    told.error_class = error_->error_class;
    copy_out(error_->what(), told.text, sizeof told.text);
  }
  broadcast(std::as_writable_bytes(std::span(&told, 1)), rank);
  // The text names the rank only where it says more than this rank knows.
  if (is_own || (error_ && std::string_view(error_->what()) == told.text)) throw Error(*error_);
  try {
    fail(told.error_class, "{} (on rank {} of the {})", +told.text, rank, subject_);
  } catch (const std::bad_alloc&) {
    // Callers undo their work together when they catch an Error, so this rank must throw one too.
    Error without_text = kNoMemory;
    without_text.error_class = told.error_class;
    throw Error(without_text);
  }
}

void JointCall::agree_that_all_gave(std::int64_t value, const char* what) {
  const Tally all = agree({.least = std::uint64_t(value), .most = std::uint64_t(value)});
  if (all.least != all.most) fail(MPI_ERR_NOT_SAME, "the ranks gave different {}", what);
}

void JointCall::add_up(std::span<std::uint64_t> values) { add_in_place(*this, values); }

std::uint64_t JointCall::sum_of_lower_ranks(std::uint64_t own) {
  std::uint64_t sum = 0;
  Adding<std::uint64_t> adding;
  run(*this, [&](collective::Operation& op) {
    return collective::exclusive_scan(op, view_of(std::span(&own, 1)), view_of(std::span(&sum, 1)),
                                      adding);
  });
  return sum;
}

void JointCall::barrier() {
  run(*this, [](collective::Operation& op) { return collective::barrier(op); });
}

void JointCall::allgather(ConstBytes own, Bytes all) {
  const collective::Blocks blocks({all.data(), all.size()}, ranks_.size());
  run(*this,
      [&](collective::Operation& op) { return collective::allgather(op, view_of(own), blocks); });
}

void JointCall::broadcast(Bytes data, int root) {
  run(*this,
      [&](collective::Operation& op) { return collective::broadcast(op, view_of(data), root); });
}

}  // namespace sluice::mpi
