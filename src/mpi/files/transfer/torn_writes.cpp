#include "mpi/files/transfer/torn_writes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

namespace sluice::mpi {
namespace {

std::uint64_t checksum_of(const WriteNote& note) {
  std::uint64_t sum = 1;
  for (const std::uint64_t word : {note.whole.start, note.whole.end, note.fingerprint,
                                   note.torn.start, note.torn.end, note.inode, note.birth}) {
    sum = std::rotl((sum ^ word) * 0x9e3779b97f4a7c15, 29);
  }
  return sum | 1;
}

// Mending can split a note into millions, so only some are in memory at a time.
void for_each_note(DiskFile& file, FunctionRef<void(std::size_t, const WriteNote&)> visit) {
  constexpr std::size_t kAtOnce = 1024;
  const std::size_t slots = file.size() / sizeof(WriteNote);
  for (std::size_t slot = 0; slot < slots;) {
    std::vector<WriteNote> notes(std::min(kAtOnce, slots - slot));
    file.read(slot * sizeof(WriteNote), std::as_writable_bytes(std::span(notes)));
    for (const WriteNote& note : notes) visit(slot++, note);
  }
}

void store(DiskFile& file, std::size_t slot, const WriteNote& note) {
  file.write(slot * sizeof note, std::as_bytes(std::span(&note, 1)));
}

// Leaves the parts that lie outside the ranges. Its own slot is written last, so that a death of
// ours loses none.
void split(DiskFile& file, std::size_t slot, const WriteNote& note,
           std::span<const FileRange> ranges) {
  auto range = std::ranges::upper_bound(ranges, note.torn.start, {}, &FileRange::end);
  if (range == ranges.end() || !note.overlaps(*range)) return;
  FileRange last_part;
  const auto keep = [&](FileRange part) {
    if (part.start >= part.end) return;
    if (last_part.bytes() > 0) store(file, file.size() / sizeof note, note.narrowed_to(last_part));
    last_part = part;
  };
  std::uint64_t start = note.torn.start;
  for (; range != ranges.end() && range->start < note.torn.end; ++range) {
    keep({start, range->start});
    start = range->end;
  }
  keep({start, note.torn.end});
  store(file, slot, note.narrowed_to(last_part));
}

// In a folder such as /tmp, any user could leave one.
bool is_from_a_stranger(const std::string& notes_path, const std::string& file_path) {
  struct stat notes {};
  struct stat file {};
  return lstat(notes_path.c_str(), &notes) == 0 &&
         (!S_ISREG(notes.st_mode) ||
          (notes.st_uid != geteuid() && stat(file_path.c_str(), &file) == 0 &&
           notes.st_uid != file.st_uid));
}

}  // namespace

WriteNote WriteNote::of(const Footprint& write, const FileIdentity& file) {
  const FileRange range = write.range();
  return WriteNote{range, write.fingerprint(), {}, file.inode, file.birth}.narrowed_to(range);
}

WriteNote WriteNote::narrowed_to(FileRange rest) const {
  if (rest.start >= rest.end) return {};
  WriteNote note{whole, fingerprint, rest, inode, birth};
  note.checksum = checksum_of(note);
  return note;
}

bool WriteNote::is_about(const FileIdentity& file) const {
  // An overlay may number its files anew each time that it is mounted.
  const bool has_same_birth = birth != 0 && birth == file.birth && file.device == 0;
  return checksum == checksum_of(*this) &&
         (has_same_birth || file.likeness_to({.inode = inode, .birth = birth}) != Likeness::kOther);
}

// On an overlay, any note under the file's name may be about it.
const FileIdentity& TornWrites::identity_for(const std::filesystem::path& notes) const {
  const bool goes_by_name =
      disk_.is_on_overlay() && notes.parent_path() == own_notes_.parent_path();
  return goes_by_name ? disk_.identity() : disk_.local_identity();
}

void TornWrites::find(const char* call, Test is_wanted,
                      FunctionRef<void(DiskFile&, const WriteNote&)> visit) {
  if (!disk_.is_regular() || !disk_.was_opened()) return;
  for (const std::filesystem::path& path : folders_.list_files()) {
    if (path.filename() == own_notes_.filename() || is_from_a_stranger(path, disk_.path()))
      continue;
    DiskFile file(disk_, path, O_RDONLY);
    const FileIdentity& identity = identity_for(path);
    std::optional<WriteNote> found;
    try {
      file.open();
      run_locked(call, file, kWholeFile, Direction::kRead, LockNeed::kForNotes, [&] {
        for_each_note(file, [&](std::size_t, const WriteNote& note) {
          if (!found && note.is_about(identity) && is_wanted(note)) found = note;
        });
      });
    } catch (const Error&) {
      if (access(file.path().c_str(), R_OK) == 0) throw;  // else it has gone, or is another user's
    }
    if (found) visit(file, *found);
  }
}

// A live writer that is about to append has such a note too.
void TornWrites::drop_notes_beyond_end(const char* call) {
  if (!is_any_in(call, kWholeFile)) return;
  const auto is_beyond_end = [&](const WriteNote& note) { return note.torn.start >= disk_.size(); };
  run_unless_being_written(disk_, [&] { cut_out(call, is_beyond_end, {&kWholeFile, 1}); });
}

bool TornWrites::is_any_in(const char* call, FileRange range) {
  bool is_any = false;
  find(
      call, [&](const WriteNote& note) { return note.overlaps(range); },
      [&](DiskFile&, const WriteNote&) { is_any = true; });
  return is_any;
}

void TornWrites::refuse(const char* call, Test is_wanted) {
  find(call, is_wanted, [&](DiskFile& file, const WriteNote& note) {
    fail(MPI_ERR_IO,
         "a process died in an atomic write to bytes {} to {}; write them again, or remove {} to "
         "read them as they are",
         note.torn.start, note.torn.end - 1, file.path());
  });
}

void TornWrites::refuse_read(const char* call, FileRange range) {
  refuse(call, [&](const WriteNote& note) {
    return note.overlaps(range) && std::max(note.torn.start, range.start) < disk_.size();
  });
}

void TornWrites::refuse_size(const char* call, std::uint64_t size) {
  refuse(call, [&](const WriteNote& note) { return note.overlaps({size, size}); });
}

// A note does not tell where its write had gaps. So it takes the same write, or all of its range.
void TornWrites::on_written(const char* call, const Footprint& write) {
  constexpr std::size_t kRunsAtOnce = 16384;
  const FileRange range = write.range();
  if (!is_any_in(call, range)) return;
  const std::uint64_t fingerprint = write.fingerprint();
  const auto is_the_same = [&](const WriteNote& note) {
    return note.whole.start == range.start && note.whole.end == range.end &&
           note.fingerprint == fingerprint;
  };
  cut_out(call, is_the_same, {&range, 1});

  std::vector<FileRange> runs;
  const auto is_touched = [&](const WriteNote& note) { return note.overlaps(range); };
  write.for_each_run([&](FileRange run) {
    if (runs.size() == kRunsAtOnce || (!runs.empty() && run.start < runs.back().end)) {
      cut_out(call, is_touched, runs);
      runs.clear();
    }
    runs.push_back(run);
    return true;
  });
  cut_out(call, is_touched, runs);
}

void TornWrites::on_resized(const char* call, std::uint64_t size) {
  const FileRange gone{size, kWholeFile.end};
  cut_out(call, [&](const WriteNote& note) { return note.overlaps(gone); }, {&gone, 1});
}

void TornWrites::cut_out(const char* call, Test is_wanted, std::span<const FileRange> ranges) {
  find(call, is_wanted, [&](DiskFile& found, const WriteNote&) {
    if (access(found.path().c_str(), W_OK) != 0 || !folders_.may_mend(found.path())) return;
    const FileIdentity& identity = identity_for(found.path());
    DiskFile file(disk_, found.path());
    file.open();
    run_locked(call, file, kWholeFile, Direction::kWrite, LockNeed::kForNotes, [&] {
      for_each_note(file, [&](std::size_t slot, const WriteNote& note) {
        if (note.is_about(identity) && is_wanted(note)) split(file, slot, note, ranges);
      });
    });
  });
}

}  // namespace sluice::mpi
