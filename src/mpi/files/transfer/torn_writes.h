// Writes in atomic mode that another opening of the file has left half done, as in a job that died.
//
// Each opening keeps its notes in one hidden folder beside the file. A writer holds its lock for as
// long as its note stands. So whoever has the lock and still finds a note knows the writer dead.
// Those bytes cannot be read until they have been written again.
#pragma once

#include <filesystem>
#include <vector>

#include "mpi/files/transfer/footprint.h"
#include "mpi/files/transfer/note_folders.h"
#include "mpi/files/transfer/range_lock.h"

namespace sluice::mpi {

// As it is in a file of notes. All zeroes is none.
struct WriteNote {
  static WriteNote of(const Footprint& write, const FileIdentity& file);
  // The same write, of which only this part has yet to be mended.
  WriteNote narrowed_to(FileRange rest) const;
  bool overlaps(FileRange other) const { return torn.start < other.end && other.start < torn.end; }
  // Not if the name has since been given to another file, or if its writer was just changing it.
  bool is_about(const FileIdentity& file) const;

  FileRange whole;
  std::uint64_t fingerprint = 0;  // of the whole
  FileRange torn;
  std::uint64_t inode = 0;
  std::uint64_t birth = 0;
  std::uint64_t checksum = 0;
};

class TornWrites {
 public:
  // `own_notes` need not exist, and nor need their folder.
  TornWrites(DiskFile& disk, std::filesystem::path own_notes)
      : disk_(disk), own_notes_(std::move(own_notes)), folders_(disk, own_notes_) {}

  const NoteFolders& folders() const { return folders_; }
  // For an open.
  void drop_notes_beyond_end(const char* call);
  // Without a lock on the range, it may be a write that is under way.
  bool is_any_in(const char* call, FileRange range);
  // These need the lock, and fail with MPI_ERR_IO.
  void refuse_read(const char* call, FileRange range);
  void refuse_size(const char* call, std::uint64_t size);
  void on_written(const char* call, const Footprint& write);
  void on_resized(const char* call, std::uint64_t size);

 private:
  using Test = FunctionRef<bool(const WriteNote&)>;

  const FileIdentity& identity_for(const std::filesystem::path& notes) const;
  // Visits each file that has such a note.
  void find(const char* call, Test is_wanted, FunctionRef<void(DiskFile&, const WriteNote&)> visit);
  void refuse(const char* call, Test is_wanted);
  // The ranges are in order, and apart.
  void cut_out(const char* call, Test is_wanted, std::span<const FileRange> ranges);

  DiskFile& disk_;
  const std::filesystem::path own_notes_;
  const NoteFolders folders_;
};

}  // namespace sluice::mpi
