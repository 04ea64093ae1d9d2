#include "mpi/files/transfer/atomic_mode.h"

#include <algorithm>
#include <vector>

#include "mpi/objects/process.h"
#include "os/clock.h"

namespace sluice::mpi {
void AtomicMode::on_opened(const char* call, const HiddenFiles& hidden) {
  notes_path_ = hidden.findable_path_for(NoteFolders::kPurpose);
  torn_.emplace(disk_, notes_path_);
  if (rank_ == 0) torn_->drop_notes_beyond_end(call);
}

void AtomicMode::set(CollectiveFileCall& call, bool is_on) {
  call.agree_that_all_gave(is_on, "flags");
  if (is_on && !notes_ && disk_.is_writable()) open_notes(call);
  is_on_ = is_on;
}

// Only the first rank creates it, so a rank that looks in the wrong place fails.
void AtomicMode::open_notes(CollectiveFileCall& call) {
  const bool is_needed = disk_.was_opened() && disk_.is_regular();
  call.attempt([&] { notes_.emplace(disk_, notes_path_); });
  try {
    if (is_needed && call.is_first_rank()) call.attempt([&] { create_notes(call.name()); });
    call.agree();
    if (is_needed && !call.is_first_rank()) call.attempt([&] { notes_->open(); });
    call.agree();
  } catch (const Error& error) {
    try {
      remove_hidden_file();
    } catch (const std::bad_alloc&) {  // all ranks must begin the next attempt without notes
    }
    notes_.reset();
    // A lone rank may write a file in a folder that is not its own.
    if (ranks_ == 1 &&
        (error.error_class == MPI_ERR_ACCESS || error.error_class == MPI_ERR_READ_ONLY))
      return;
    fail(error.error_class, "atomic mode needs a hidden file: {}", error.what());
  }
}

// The notes get their room now, so that a write into preallocated space needs no more.
void AtomicMode::create_notes(const char* call) {
  const FileRange all{0, ranks_ * sizeof(WriteNote)};
  torn_.value().folders().create(*notes_);
  try {
    if (notes_->try_to_reserve(all.end)) return;
    run_locked(call, *notes_, all, Direction::kWrite, LockNeed::kOnNfs,
               [&] { notes_->fill_with_zeroes(all); });
  } catch (const Error&) {  // a full disk may still be read
  }
}

void AtomicMode::run(const char* call, const Footprint& place, Direction direction,
                     FunctionRef<void()> access) {
  const FileRange range = place.range();
  if (!is_on_) {
    const bool was_torn = is_torn(call, range);
    if (was_torn && direction == Direction::kRead) refuse_if_torn(call, range);
    run_locked(call, disk_, range, direction, LockNeed::kOnNfs, access);
    if (was_torn && direction == Direction::kWrite) mend(call, place);
    return;
  }
  run_locked(call, disk_, range, direction, LockNeed::kAlways, [&] {
    if (direction == Direction::kWrite) {
      write_under_note(call, place, access);
      return torn_.value().on_written(call, place);
    }
    wait_if_half_written(call, range);
    torn_.value().refuse_read(call, range);
    access();
  });
}

// Only under the lock is a note known to be a dead writer's.
bool AtomicMode::is_torn(const char* call, FileRange range) {
  bool is_noted = torn_.value().is_any_in(call, range);
  if (!is_noted) return false;
  run_locked(call, disk_, range, allowed_lock(), LockNeed::kForNotes,
             [&] { is_noted = torn_.value().is_any_in(call, range); });
  return is_noted;
}

void AtomicMode::refuse_if_torn(const char* call, FileRange range) {
  run_locked(call, disk_, range, Direction::kRead, LockNeed::kForNotes,
             [&] { torn_.value().refuse_read(call, range); });
}

void AtomicMode::mend(const char* call, const Footprint& written) {
  run_locked(call, disk_, written.range(), allowed_lock(), LockNeed::kForNotes,
             [&] { torn_.value().on_written(call, written); });
}

// A descriptor that cannot read cannot hold a read lock.
Direction AtomicMode::allowed_lock() const {
  return disk_.is_readable() ? Direction::kRead : Direction::kWrite;
}

// It is one system call, which no death leaves half done. So it needs no note.
void AtomicMode::resize(const char* call, std::uint64_t size) {
  run_locked(call, disk_, kWholeFile, Direction::kWrite,
             is_on_ ? LockNeed::kAlways : LockNeed::kOnNfs, [&] {
               disk_.resize(size);
               torn_.value().on_resized(call, size);
             });
}

std::uint64_t AtomicMode::file_size(const char* call) {
  const bool is_on = is_on_;
  std::uint64_t size = 0;
  run_locked(call, disk_, is_on ? kWholeFile : FileRange{0, 1}, allowed_lock(),
             is_on ? LockNeed::kAlways : LockNeed::kOnNfs, [&] {
               if (is_on) wait_if_half_written(call, kWholeFile);
               size = disk_.size();
               if (is_on) torn_.value().refuse_size(call, size);
             });
  return size;
}

// If it is the job's failure that ends the write, the note stays for those who have not yet heard.
void AtomicMode::write_under_note(const char* call, const Footprint& place,
                                  FunctionRef<void()> write) {
  if (!notes_ || !notes_->was_opened()) return write();
  if (has_own_note_) const Call fails_if_the_job_has(call);  // or this note would replace that one
  try {
    note(call, WriteNote::of(place, disk_.local_identity()));
    write();
  } catch (const JobFailed&) {
    throw;
  } catch (...) {
    note(call, {});
    throw;
  }
  note(call, {});
}

void AtomicMode::note(const char* call, const WriteNote& own) {
  const FileRange slot{rank_ * sizeof own, (rank_ + 1) * sizeof own};
  run_locked(call, *notes_, slot, Direction::kWrite, LockNeed::kOnNfs,
             [&] { notes_->write(slot.start, std::as_bytes(std::span(&own, 1))); });
  has_own_note_ = own.torn.bytes() > 0;
}

// A note that a live rank is changing may read as any range, so it is read again.
void AtomicMode::wait_if_half_written(const char* call, FileRange range) {
  if (!notes_ || !notes_->was_opened()) return;
  // A failed job tells its ranks within 30 s. So after this, the note is one that the file system
  // kept its writer from taking away.
  const Time gives_up_at = os::now() + std::chrono::seconds(60);
  poll_until(call, [&] {
    std::vector<WriteNote> noted(ranks_);
    run_locked(call, *notes_, kWholeFile, Direction::kRead, LockNeed::kOnNfs,
               [&] { notes_->read(0, std::as_writable_bytes(std::span(noted))); });
    const auto unfinished =
        std::ranges::find_if(noted, [&](const WriteNote& each) { return each.overlaps(range); });
    if (unfinished == noted.end()) return true;
    if (os::now() < gives_up_at) return false;
    fail(MPI_ERR_IO, "rank {} has not finished its write to {}", unfinished - noted.begin(),
         disk_.path());
  });
}

void AtomicMode::remove_hidden_file() {
  if (!notes_ || has_own_note_) return;
  HiddenFiles::remove(*notes_);
  torn_.value().folders().remove_own_if_empty();
}

}  // namespace sluice::mpi
