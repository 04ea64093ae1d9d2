#include "mpi/files/transfer/range_lock.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "mpi/objects/process.h"
#include "os/clock.h"

namespace sluice::mpi {
namespace {

using std::chrono::milliseconds;

// The shadow of a byte is this far behind it. All data from here on shares the lock of one byte.
constexpr std::uint64_t kShadows = std::uint64_t{1} << 62;

// The locks belong to the descriptor. One that belonged to the process would be lost as soon as the
// program closed any other descriptor of the same file.
class RangeLock {
 public:
  RangeLock(DiskFile& file, FileRange range, Direction direction, LockNeed need)
      : file_(file),
        range_{std::min(range.start, kShadows - 2), std::min(range.end, kShadows - 1)},
        type_(direction == Direction::kRead ? F_RDLCK : F_WRLCK),
        need_(need) {}

  void acquire(const char* call);
  bool try_to_acquire() { return try_to_lock(range_); }
  // Also after an acquire() that has failed.
  void release();

  // These are for a mark, which is a claim to the shadow alone.
  bool try_to_claim() { return set(shadow(), type_) == 0; }
  bool is_claimed() { return obstacle_in(shadow()).has_value(); }
  void give_up_claim() { unlock(shadow()); }

 private:
  FileRange shadow() const { return {kShadows + range_.start, kShadows + range_.end}; }
  static struct flock request_for(FileRange range, short type) {
    return {.l_type = type,
            .l_whence = SEEK_SET,
            .l_start = off_t(range.start),
            .l_len = off_t(range.bytes())};
  }
  int set(FileRange range, short type) {
    struct flock request = request_for(range, type);
    return file_.control_lock(F_OFD_SETLK, request);
  }

  // What is left of the range before and after another's lock.
  static std::pair<FileRange, FileRange> around(const struct flock& lock, FileRange range) {
    const std::uint64_t end = lock.l_len == 0 ? range.end : lock.l_start + lock.l_len;
    return {{range.start, std::uint64_t(lock.l_start)}, {end, range.end}};
  }

  std::optional<struct flock> obstacle_in(FileRange range);
  void wait_until(const char* call, FunctionRef<bool()> is_done);
  bool is_anothers_turn();
  bool claim(FileRange range);
  bool try_to_lock(FileRange range);
  void unlock(FileRange range);

  DiskFile& file_;
  FileRange range_;
  short type_;
  LockNeed need_;
  bool may_hold_range_ = false;
  bool has_turn_ = false;
};

std::optional<struct flock> RangeLock::obstacle_in(FileRange range) {
  struct flock found = request_for(range, type_);
  if (file_.control_lock(F_OFD_GETLK, found) != 0 || found.l_type == F_UNLCK) return std::nullopt;
  return found;
}

// A program's lock that has no end reaches the shadows too, but claims no turn. And a waiter may be
// waiting for a lock of this very process.
bool RangeLock::is_anothers_turn() {
  const auto claim = obstacle_in(shadow());
  if (!claim || std::uint64_t(claim->l_start) < kShadows) return false;
  const auto holder = obstacle_in(range_);
  return !holder || holder->l_pid != getpid();
}

// Takes the parts of a shadow that are free, since those of a wide one may never be free all at
// once. Returns whether that was the whole.
bool RangeLock::claim(FileRange range) {
  if (range.start >= range.end) return true;
  if (set(range, type_) == 0) return has_turn_ = true;
  if (const auto other = obstacle_in(range)) {
    const auto [before, after] = around(*other, range);
    claim(before);
    claim(after);
  }
  return false;
}

// The program may have locked a part of the range itself, with lockf or fcntl. Its lock conflicts
// with ours, but keeps other processes out just as well, so we lock only what is on either side.
bool RangeLock::try_to_lock(FileRange range) {
  if (range.start >= range.end) return true;
  const int error = set(range, type_);
  if (error == 0) return may_hold_range_ = true;
  const bool can_do_without = need_ == LockNeed::kIfOffered || need_ == LockNeed::kForNotes;
  if ((error == ENOSYS || error == EOPNOTSUPP) && can_do_without) return true;
  if (error != EAGAIN && error != EACCES) {
    fail(MPI_ERR_IO, "{} cannot be locked: {}", file_.path(),
         std::generic_category().message(error));
  }
  const auto holder = obstacle_in(range);
  if (!holder || holder->l_pid != getpid()) return false;
  if (holder->l_type == F_RDLCK && (need_ == LockNeed::kAlways || need_ == LockNeed::kForPointer)) {
    fail(MPI_ERR_FILE_IN_USE, "{} cannot be locked for writing under the program's own read lock",
         file_.path());
  }
  may_hold_range_ = true;  // on NFS it is the unlock that sends the data off
  const auto [before, after] = around(*holder, range);
  return try_to_lock(before) && try_to_lock(after);
}

void RangeLock::wait_until(const char* call, FunctionRef<bool()> is_done) {
  const bool outlasts_failure =
      need_ == LockNeed::kOnNfs || need_ == LockNeed::kForNotes ||
      (need_ == LockNeed::kForPointer && this_process.was_told_of_failure);
  if (outlasts_failure) return poll_while_written(call, file_.path(), is_done);
  poll_until(call, is_done);
}

void RangeLock::acquire(const char* call) {
  // The rank whose turn it is may be waiting for a program's lock, whose holder waits for us.
  // So there is a limit. It must outlast the accesses that are under way, and ours is a guide.
  const Time stays_back_until = os::now() + milliseconds(2000) + 2 * file_.last_locked_for;
  bool has_whole_shadow = false;
  const auto try_once = [&] {
    if (!has_turn_ && os::now() < stays_back_until && is_anothers_turn()) return false;
    if (try_to_lock(range_)) return true;
    if (std::exchange(may_hold_range_, false)) unlock(range_);
    has_whole_shadow = has_whole_shadow || claim(shadow());
    return false;
  };
  bool is_locked = false;
  wait_until(call, [&] { return (is_locked = try_once()) || has_turn_; });
  // The others now wait for this rank, so it starts again with short sleeps.
  if (!is_locked) wait_until(call, try_once);
  if (std::exchange(has_turn_, false)) unlock(shadow());
}

void RangeLock::release() {
  if (std::exchange(has_turn_, false)) unlock(shadow());
  if (std::exchange(may_hold_range_, false)) unlock(range_);
}

// A lock that stayed would keep the other ranks waiting for ever.
void RangeLock::unlock(FileRange range) {
  const int error = set(range, F_UNLCK);
  if (error == 0) return;
  const Error failure(MPI_ERR_IO, fmt::format("{} cannot be unlocked: {}", file_.path(),
                                              std::generic_category().message(error)));
  for (auto pause = milliseconds(1); pause < milliseconds(500); pause *= 4) {
    std::this_thread::sleep_for(pause);
    if (set(range, F_UNLCK) != 0) continue;
    // Any other error may be NFS's report that it could not send the data off.
    if (error == ENOLCK) return;
    throw Error(failure);
  }
  file_.give_up(failure);
  throw Error(failure);
}

RangeLock mark(DiskFile& file, std::uint64_t number, Direction direction = Direction::kWrite) {
  const std::uint64_t byte = kShadows / 2 + number % (kShadows / 4);
  return {file, {byte, byte + 1}, direction, LockNeed::kAlways};
}

}  // namespace

bool try_to_mark(DiskFile& file, std::uint64_t number) {
  return mark(file, number, file.is_writable() ? Direction::kWrite : Direction::kRead)
      .try_to_claim();
}
bool has_mark(DiskFile& file, std::uint64_t number) { return mark(file, number).is_claimed(); }
void remove_mark(DiskFile& file, std::uint64_t number) { mark(file, number).give_up_claim(); }

void run_locked(const char* call, DiskFile& file, FileRange range, Direction direction,
                LockNeed need, FunctionRef<void()> work) {
  if (need == LockNeed::kOnNfs && !file.is_on_nfs()) return work();
  const std::unique_lock among_threads = file.exclude_other_threads();
  RangeLock lock(file, range, direction, need);
  try {
    lock.acquire(call);
    const Time began = os::now();
    work();
    file.last_locked_for = os::now() - began;
  } catch (...) {
    lock.release();
    throw;
  }
  lock.release();
}

void run_unless_being_written(DiskFile& file, FunctionRef<void()> work) {
  const std::unique_lock among_threads = file.exclude_other_threads();
  RangeLock lock(file, kWholeFile, file.is_readable() ? Direction::kRead : Direction::kWrite,
                 LockNeed::kIfOffered);
  try {
    if (lock.try_to_acquire()) work();
  } catch (...) {
    lock.release();
    throw;
  }
  lock.release();
}

void poll_until(const char* call, FunctionRef<bool()> is_done) {
  constexpr Duration kLongestSleep = milliseconds(20);
  const Time began = os::now();
  while (!is_done()) {
    // Sleeping for a fraction of the time already waited adds at most that fraction to the wait.
    std::this_thread::sleep_for(std::min((os::now() - began) / 8, kLongestSleep));
    const Call fails_if_the_job_has(call);
  }
}

void poll_while_written(const char* call, const std::string& path, FunctionRef<bool()> is_done) {
  constexpr Duration kLongestStandstill = milliseconds(5000);
  std::optional<std::filesystem::file_time_type> last_change;
  Time gives_up_at{};
  while (true) {
    try {
      return poll_until(call, is_done);
    } catch (const JobFailed&) {
      std::error_code ignored;
      const auto change = std::filesystem::last_write_time(path, ignored);
      if (std::exchange(last_change, change) != change)
        gives_up_at = os::now() + kLongestStandstill;
      if (os::now() > gives_up_at) throw;
      std::this_thread::sleep_for(milliseconds(2));
    }
  }
}

}  // namespace sluice::mpi
