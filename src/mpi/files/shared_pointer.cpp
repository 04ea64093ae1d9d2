#include "mpi/files/shared_pointer.h"

#include <numeric>
#include <vector>

#include "mpi/files/transfer/name_lock.h"
#include "mpi/files/transfer/range_lock.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {
namespace {

constexpr const char* kLabel = "user.sluice.shared_pointer";

}  // namespace

SharedPointer::SharedPointer(DiskFile& file, const Communicator& ranks, const HiddenFiles& hidden,
                             MPI_Offset position)
    : file_(file),
      counts_(file, hidden.path_for("shfp")),
      turn_path_(hidden.path_for("turn")),
      rank_(ranks.rank()),
      ranks_(ranks.size()),
      position_less_count_(position) {}

PointerMove SharedPointer::advance(const char* call, MPI_Offset etypes) {
  const std::lock_guard lock(mutex_);
  check_job();  // the pointer depends on other ranks
  if (!counts_.was_opened()) open_counts();
  PointerMove move{.etypes = etypes, .version = collective_moves_};
  with_count(call, [&](std::uint64_t count) {
    move.from = static_cast<MPI_Offset>(position_less_count_ + count);
    if (etypes > 0) add_to_count(count, etypes);
  });
  return move;
}

// A rank that comes late must not start a new count if the hidden file has been removed, since it
// would write over the others' data. So the first to come labels the real file with its name.
void SharedPointer::open_counts() {
  if (!file_.was_opened() || !file_.is_writable()) return counts_.open(O_CREAT);
  const std::string name = std::filesystem::path(counts_.path()).filename();
  if (!file_.has_label(kLabel, name)) {
    counts_.open(O_CREAT);
    file_.set_label(kLabel, name);
    has_set_label_ = true;
    return;
  }
  try {
    counts_.open();
  } catch (const Error& error) {
    if (error.error_class != MPI_ERR_NO_SUCH_FILE) throw;
    fail(MPI_ERR_IO,
         "the shared file pointer is lost, since {} was removed, or the ranks do not share its "
         "folder",
         counts_.path());
  }
}

bool SharedPointer::still_counts(const PointerMove& move) {
  const std::lock_guard lock(mutex_);
  check_job();
  return move.version == collective_moves_;
}

bool SharedPointer::take_back(const char* call, const PointerMove& move) {
  const std::lock_guard lock(mutex_);
  if (move.version != collective_moves_ || !counts_.was_opened()) return false;
  check_job();
  bool is_last = false;
  with_count(call, [&](std::uint64_t count) {
    is_last = position_less_count_ + count == std::uint64_t(move.from) + move.etypes;
    if (is_last) add_to_count(count, -move.etypes);
  });
  return is_last;
}

// Even a lock that holds on one machine only makes an NFS client fetch the count and send it off.
void SharedPointer::with_count(const char* call, FunctionRef<void(std::uint64_t)> work) {
  const auto under_lock = [&] {
    run_locked(call, counts_, kWholeFile, Direction::kWrite, LockNeed::kAlways, [&] {
      std::uint64_t count = 0;
      counts_.read(0, std::as_writable_bytes(std::span(&count, 1)));
      work(count);
    });
  };
  if (are_locks_shared_) return under_lock();
  run_holding_name(call, turn_path_, under_lock);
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
  if (etypes > 0) store(1 + rank_, added_here_);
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
  const std::uint64_t start = position_less_count_ + agree_on_count(call);
  position_less_count_ += total;
  return {{MPI_Offset(start), MPI_Offset(total), ++collective_moves_}, MPI_Offset(start + before)};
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
  position_less_count_ = call.agree({.most = position}).most - count;
  ++collective_moves_;
}

void SharedPointer::remove_hidden_file() {
  const std::lock_guard lock(mutex_);
  HiddenFiles::remove(counts_);
  if (has_set_label_) file_.remove_label(kLabel);
}

}  // namespace sluice::mpi
