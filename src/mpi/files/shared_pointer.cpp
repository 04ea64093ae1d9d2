#include "mpi/files/shared_pointer.h"

#include <unistd.h>

#include <numeric>
#include <vector>

#include "mpi/files/transfer/name_lock.h"
#include "mpi/files/transfer/range_lock.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {

SharedPointer::SharedPointer(DiskFile& file, const Communicator& ranks, const HiddenFiles& hidden,
                             MPI_Offset position)
    : witness_(file, hidden.path_for("shfp"), hidden.opening()),
      counts_(file, hidden.path_for("shfp")),
      turn_path_(hidden.path_for("turn")),
      rank_(ranks.rank()),
      ranks_(ranks.size()),
      position_less_count_(position) {}

void SharedPointer::prepare_for_use(const char* call) {
  check_job_unless_told();
  if (is_forfeited_) fail_job();
  if (proposal_) settle_move(call);
}

// `agree_where_to` ends with an agreement, and gives the new `position_less_count_`.
void SharedPointer::make_move(CollectiveFileCall& call,
                              FunctionRef<std::uint64_t()> agree_where_to) {
  Verdict known{position_less_count_, Verdict::kStay};
  try {
    known = {agree_where_to(), Verdict::kMove};
    call.agree();
  } catch (const JobFailed&) {
    if (ranks_ > 1) proposal_ = known;
    throw;
  }
  position_less_count_ = known.position_less_count;
  ++collective_moves_;
}

SharedPointer::Verdict::Kind SharedPointer::settle_move(const char* call) {
  if (!has_count_) open_counts(call);
  Verdict verdict;
  with_count(call, [&](std::uint64_t) {
    counts_.read(verdicts_offset(), std::as_writable_bytes(std::span(&verdict, 1)));
    if (verdict.kind != Verdict::kNone) return;
    verdict = *proposal_;
    counts_.write(verdicts_offset(), std::as_bytes(std::span(&verdict, 1)));
  });
  proposal_.reset();
  position_less_count_ = verdict.position_less_count;
  if (verdict.kind == Verdict::kMove) ++collective_moves_;
  return verdict.kind;
}

PointerMove SharedPointer::advance(const char* call, MPI_Offset etypes) {
  const std::lock_guard lock(mutex_);
  prepare_for_use(call);
  if (!has_count_) open_counts(call);
  PointerMove move{.etypes = etypes, .version = collective_moves_};
  with_count(call, [&](std::uint64_t count) {
    move.from = static_cast<MPI_Offset>(position_less_count_ + count);
    if (etypes > 0) add_to_count(count, etypes);
  });
  return move;
}

// A failure here must not fail the open, since most programs never use the pointer.
void SharedPointer::do_without_witness(CollectiveFileCall& call) {
  if (ranks_ == 1) return;
  int outcome = MPI_SUCCESS;
  call.attempt([&] {
    if (!call.is_first_rank()) return;
    try {
      counts_.open(O_CREAT);
      has_made_it_at_open_ = true;
      counts_.close();
    } catch (const Error& error) {
      outcome = error.error_class;
    }
  });
  outcome_at_open_ = static_cast<int>(call.agree({.most = std::uint64_t(outcome)}).most);
}

void SharedPointer::open_counts(const char* call) {
  if (outcome_at_open_) {
    open_what_the_open_made();
  } else {
    if (!counts_.was_opened()) counts_.open(O_CREAT);
    with_count(call, [&](std::uint64_t) {
      if (ranks_ == 1 || counts_.size() > 0) return;
      if (!witness_.claim_first_count()) fail_as_lost();
      counts_.resize(sizeof(std::uint64_t));
    });
  }
  // A client that trusts the size which it first saw would read no count.
  if (may_be_cached()) counts_.resize(verdicts_offset() + sizeof(Verdict));
  has_count_ = true;
}

void SharedPointer::open_what_the_open_made() {
  if (outcome_at_open_ != MPI_SUCCESS) {
    fail(*outcome_at_open_, "there is no shared file pointer, since the open could not make {}",
         counts_.path());
  }
  try {
    if (!counts_.was_opened()) counts_.open();
  } catch (const Error& error) {
    if (error.error_class == MPI_ERR_NO_SUCH_FILE) fail_as_lost();
    throw;
  }
}

void SharedPointer::fail_as_lost() const {
  fail(
      MPI_ERR_IO,
      "the shared file pointer is lost, since {} was removed, or the ranks do not share its folder",
      counts_.path());
}

bool SharedPointer::still_counts(const char* call, const PointerMove& move) {
  const std::lock_guard lock(mutex_);
  prepare_for_use(call);
  return move.version == collective_moves_;
}

bool SharedPointer::take_back(const char* call, const PointerMove& move) {
  const std::lock_guard lock(mutex_);
  if (!has_count_) return false;
  prepare_for_use(call);
  if (move.version != collective_moves_) return false;
  const std::uint64_t added_before = added_here_;
  try {
    with_count(call, [&](std::uint64_t count) {
      const bool is_last = position_less_count_ + count == std::uint64_t(move.from) + move.etypes;
      if (is_last) add_to_count(count, -move.etypes);
    });
  } catch (const Error&) {
    if (added_here_ == added_before) throw;
  }
  return added_here_ != added_before;
}

// Even a lock that holds on one machine only makes an NFS client fetch the count and send it off.
void SharedPointer::with_count(const char* call, FunctionRef<void(std::uint64_t)> work) {
  const auto under_lock = [&] {
    run_locked(call, counts_, kWholeFile, Direction::kWrite, LockNeed::kForPointer, [&] {
      if (may_be_cached()) counts_.forget_cached_data();
      std::uint64_t count = 0;
      counts_.read(0, std::as_writable_bytes(std::span(&count, 1)));
      work(count);
      if (may_be_cached()) counts_.sync();
    });
  };
  if (are_locks_shared_) return under_lock();
  run_holding_name(call, turn_path_, counts_.path(), under_lock);
}

// The rank's share in the file must never be more than the count has of it, even if a write fails.
void SharedPointer::add_to_count(std::uint64_t count, MPI_Offset etypes) {
  const auto store = [&](std::size_t index, std::uint64_t value) {
    counts_.write(index * sizeof value, std::as_bytes(std::span(&value, 1)));
  };
  if (etypes < 0) store(1 + rank_, added_here_ + etypes);
  if (added_here_ == 0) store(1 + rank_, 0);  // a full disk must show before the pointer moves
  store(0, count + etypes);
  last_count_written_ = count + etypes;
  added_here_ += etypes;
  try {
    if (etypes > 0) store(1 + rank_, added_here_);
  } catch (const Error&) {  // the pointer has moved, and a share that is too low does no harm
  }
}

void SharedPointer::check(const char* call) {
  const std::lock_guard lock(mutex_);
  if (added_here_ == 0) return;
  if (counts_.is_at(counts_.path()) == false) fail_as_split();
  with_count(call, [&](std::uint64_t count) {
    std::vector<std::uint64_t> shares(ranks_);
    counts_.read(sizeof count, std::as_writable_bytes(std::span(shares)));
    shares[rank_] = added_here_;
    if (count < std::reduce(shares.begin(), shares.end())) fail_as_split();
  });
}

// Places that do not overlap cannot all end before the sum of their lengths.
std::uint64_t SharedPointer::agree_on_count(CollectiveFileCall& call) {
  const Tally all = call.agree({.most = last_count_written_, .sum = added_here_});
  if (all.most < all.sum) fail_as_split();
  return all.sum;
}

void SharedPointer::fail_as_split() const {
  fail(MPI_ERR_IO,
       "accesses at the shared file pointer have overlapped, since {} was removed, or it or its "
       "locks are not shared by all machines",
       counts_.path());
}

MPI_Offset SharedPointer::position(CollectiveFileCall& call) {
  call.agree();
  const std::lock_guard lock(mutex_);
  return static_cast<MPI_Offset>(position_less_count_ + agree_on_count(call));
}

SharedPointer::OrderedMove SharedPointer::advance_in_rank_order(CollectiveFileCall& call,
                                                                MPI_Offset etypes) {
  const std::uint64_t total = call.agree({.sum = std::uint64_t(etypes)}).sum;
  const std::uint64_t before = call.sum_of_lower_ranks(etypes);
  const std::lock_guard lock(mutex_);
  std::uint64_t start = 0;
  make_move(call, [&] {
    start = position_less_count_ + agree_on_count(call);
    return position_less_count_ + total;
  });
  return {{MPI_Offset(start), MPI_Offset(total), collective_moves_}, MPI_Offset(start + before)};
}

void SharedPointer::move(CollectiveFileCall& call,
                         FunctionRef<MPI_Offset(MPI_Offset)> destination) {
  call.agree();
  const std::lock_guard lock(mutex_);
  const std::uint64_t count = agree_on_count(call);
  std::uint64_t position = 0;
  if (call.is_first_rank()) {
    call.attempt([&] { position = destination(MPI_Offset(position_less_count_ + count)); });
  }
  try {
    make_move(call, [&] { return call.agree({.most = position}).most - count; });
  } catch (const JobFailed&) {
    if (!proposal_ || !settle_before_return(call.name())) throw;
  }
}

// The program must learn from the call's result whether the pointer has moved, or its save could
// overwrite what it meant to keep. So this verdict cannot wait until the pointer is used.
bool SharedPointer::settle_before_return(const char* call) {
  try {
    bool has_moved = false;
    poll_while_written(call, counts_.path(), [&] {
      has_moved = settle_move(call) == Verdict::kMove;
      return true;
    });
    return has_moved;
  } catch (const std::exception&) {  // the program hears of the job's failure
    is_forfeited_ = true;
    return false;
  }
}

void SharedPointer::remove_hidden_file() {
  const std::lock_guard lock(mutex_);
  HiddenFiles::remove(counts_);
  witness_.withdraw();
  remove_what_the_open_made();
}

void SharedPointer::remove_what_the_open_made() {
  if (is_running() && runtime().has_failed()) return;
  if (std::exchange(has_made_it_at_open_, false)) unlink(counts_.path().c_str());
}

}  // namespace sluice::mpi
