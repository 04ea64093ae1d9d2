#include "mpi/files/transfer/atomic_mode.h"

#include <algorithm>
#include <vector>

#include "os/clock.h"

namespace sluice::mpi {

void AtomicMode::set(CollectiveFileCall& call, bool is_on, const HiddenFiles& hidden) {
  call.agree_that_all_gave(is_on, "flags");
  if (is_on && !notes_ && ranks_ > 1 && disk_.is_writable()) open_notes(call, hidden);
  is_on_ = is_on;
}

// Only the first rank creates it, so a rank that looks in the wrong place fails.
void AtomicMode::open_notes(CollectiveFileCall& call, const HiddenFiles& hidden) {
  const bool is_needed = disk_.was_opened() && disk_.is_regular();
  call.attempt([&] { notes_.emplace(disk_, hidden.path_for("atomic")); });
  try {
    if (is_needed && call.is_first_rank()) call.attempt([&] { create_notes(call.name()); });
    call.agree();
    if (is_needed && !call.is_first_rank()) call.attempt([&] { notes_->open(); });
    call.agree();
  } catch (const Error& error) {
    remove_hidden_file();
    notes_.reset();
    fail(error.error_class, "atomic mode needs a hidden file: {}", error.what());
  }
}

// The notes get their room now, so that a write into preallocated space needs no more.
void AtomicMode::create_notes(const char* call) {
  const FileRange all{0, ranks_ * sizeof(FileRange)};
  notes_->open(O_CREAT);
  try {
    if (notes_->try_to_reserve(all.end)) return;
    run_locked(call, *notes_, all, Direction::kWrite, LockNeed::kOnNfs,
               [&] { notes_->fill_with_zeroes(all); });
  } catch (const Error&) {  // a full disk may still be read
  }
}

void AtomicMode::run(const char* call, FileRange range, Direction direction,
                     FunctionRef<void()> access) {
  if (!is_on_) return run_locked(call, disk_, range, direction, LockNeed::kOnNfs, access);
  run_locked(call, disk_, range, direction, LockNeed::kAlways, [&] {
    if (direction == Direction::kWrite) return write_under_note(call, range, access);
    wait_if_half_written(call, range);
    access();
  });
}

std::uint64_t AtomicMode::file_size(const char* call) {
  const bool is_on = is_on_;
  // A descriptor that cannot read cannot hold a read lock.
  const Direction allowed = disk_.is_readable() ? Direction::kRead : Direction::kWrite;
  std::uint64_t size = 0;
  run_locked(call, disk_, is_on ? kWholeFile : FileRange{0, 1}, allowed,
             is_on ? LockNeed::kAlways : LockNeed::kOnNfs, [&] {
               if (is_on) wait_if_half_written(call, kWholeFile);
               size = disk_.size();
             });
  return size;
}

// If it is the job's failure that ends the write, the note stays for those who have not yet heard.
void AtomicMode::write_under_note(const char* call, FileRange range, FunctionRef<void()> write) {
  if (!notes_ || !notes_->was_opened()) return write();
  try {
    note(call, range);
    write();
  } catch (const JobFailed&) {
    throw;
  } catch (...) {
    note(call, {});
    throw;
  }
  note(call, {});
}

void AtomicMode::note(const char* call, FileRange range) {
  const FileRange slot{rank_ * sizeof range, (rank_ + 1) * sizeof range};
  run_locked(call, *notes_, slot, Direction::kWrite, LockNeed::kOnNfs,
             [&] { notes_->write(slot.start, std::as_bytes(std::span(&range, 1))); });
}

// A note that a live rank is changing may read as any range, so it is read again.
void AtomicMode::wait_if_half_written(const char* call, FileRange range) {
  if (!notes_ || !notes_->was_opened()) return;
  // A failed job tells its ranks within 30 s. So after this, the note is one that the file system
  // kept its writer from taking away.
  const Time gives_up_at = os::now() + std::chrono::seconds(60);
  poll_until(call, [&] {
    std::vector<FileRange> noted(ranks_);
    run_locked(call, *notes_, kWholeFile, Direction::kRead, LockNeed::kOnNfs,
               [&] { notes_->read(0, std::as_writable_bytes(std::span(noted))); });
    const auto unfinished = std::ranges::find_if(
        noted, [&](FileRange write) { return write.start < range.end && range.start < write.end; });
    if (unfinished == noted.end()) return true;
    if (os::now() < gives_up_at) return false;
    fail(MPI_ERR_IO, "rank {} has not finished its write to {}", unfinished - noted.begin(),
         disk_.path());
  });
}

void AtomicMode::remove_hidden_file() {
  if (notes_) HiddenFiles::remove(*notes_);
}

}  // namespace sluice::mpi
