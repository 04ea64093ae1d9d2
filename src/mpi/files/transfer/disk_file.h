// A file as the operating system offers it, with failures as MPI's errors.
//
// Every function may wait for the disk, so hold no Call around any. The progress thread then serves
// the rank's messages, as it does while the program computes. Any thread may call them, but for
// those that open and close.
#pragma once

#include <fcntl.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "mpi/files/transfer/batch.h"
#include "mpi/objects/error/error.h"

namespace sluice::mpi {

enum class Direction : bool { kRead, kWrite };

[[noreturn]] void fail_on_file(const std::string& path, int system_error);

enum class Likeness : std::uint8_t { kSame, kUnknown, kOther };

// What a file looks like from any machine. A zero stands for something that is not known to.
struct FileIdentity {
  std::uint64_t inode = 0;
  // Only on a machine's own disk, where another such disk may well have the same inode number.
  std::uint64_t device = 0;
  std::uint64_t birth = 0;
  // Only where `nfs:` names another file system, which may make it up on each machine.
  std::uint64_t doubtful_inode = 0;
  // As the kernel says, whatever the program has put before the name.
  bool is_on_own_disk = false;
  bool is_on_nfs = false;

  bool is_of_known_kind() const { return inode != 0 || is_on_own_disk; }
  Likeness likeness_to(const FileIdentity& other) const;
};

class DiskFile {
 public:
  // The name is as the program gave it. The flags are those of open(2).
  DiskFile(std::string_view name, int flags);
  // A file of our own beside one of the program's. No other user can open it, or hold its locks.
  DiskFile(const DiskFile& beside, std::string path, int access = O_RDWR);

  static void remove(std::string_view name);

  // It is absolute, since the program may change its working directory.
  const std::string& path() const { return path_; }
  // Makes this machine forget what it remembers of the name. open() begins with that.
  void refresh_name() const;
  void open(int extra_flags = 0);
  bool was_opened() const { return descriptor_.load() >= 0; }
  bool is_usable() const { return was_opened() && refusal_class_ == MPI_SUCCESS; }
  // Drops all of its locks. Every later use fails for this reason.
  void give_up(const Error& reason);
  void close();
  ~DiskFile();

  bool is_on_nfs() const { return is_on_nfs_; }
  bool is_readable() const { return (flags_ & O_ACCMODE) != O_WRONLY; }
  bool is_writable() const { return (flags_ & O_ACCMODE) != O_RDONLY; }
  bool is_regular() const { return is_regular_; }
  const FileIdentity& identity() const { return identity_; }
  // The same, with what this machine alone can tell of a file on its own disk, of whatever kind.
  const FileIdentity& local_identity() const { return local_identity_; }
  // As fstat gives it. On a file system of an unknown kind, it may differ in the next open.
  std::uint64_t shown_inode() const { return shown_inode_; }
  // There a file is born again when it is first opened for writing.
  bool is_on_overlay() const { return is_on_overlay_; }
  // Where there is no time of birth, it tells apart the files that have had one inode. It may be 0.
  std::uint64_t generation() const { return generation_; }
  // Nothing if the path leads to no file.
  std::optional<bool> is_at(const std::string& path);
  // Of what the path leads to. 0 unless that is on the file system of this file.
  std::uint64_t inode_on_same_disk(const std::string& path);

  // Reads stop at the end of the file, and return how many bytes they have read.
  std::size_t read(std::uint64_t offset, Bytes out);
  std::size_t read(RunCursor runs, Bytes out);
  // A write touches no byte between its runs. It would be faster to read short gaps and write them
  // back, but that would undo whatever someone else wrote there meanwhile.
  void write(std::uint64_t offset, ConstBytes in);
  void write(RunCursor runs, ConstBytes in);

  // On NFS it may be out of date, unless a lock is held.
  std::uint64_t size();
  void resize(std::uint64_t bytes);
  // False if the file system has no way to do it.
  bool try_to_reserve(std::uint64_t bytes);
  void fill_with_zeroes(FileRange range);
  // Once it has failed, it always does.
  void sync();
  // A new file's name is on the storage only once its folder has been synced.
  void sync_name_if_new();

  // For a file system that may cache in spite of locks. Only what has been synced is forgotten.
  void forget_cached_data();

  // A label is an extended attribute, which every machine sees at once.
  bool can_bear_label(const std::string& name);
  bool has_label(const std::string& name);
  // Returns its errno or 0. EEXIST means that the label was there.
  int add_label(const std::string& name);
  // Of those whose names begin so, as far as they can be read.
  struct Label {
    std::string name;
    std::string text;
  };
  std::vector<Label> labels(std::string_view prefix);
  // These go by the path, and so work after close().
  bool set_label(const std::string& name, const std::string& text) const;
  bool remove_label(const std::string& name) const;

  // For range_lock.h. This is fcntl(2), and returns its errno or 0.
  int control_lock(int command, struct flock& request);
  // Threads share the descriptor, and so its locks. They take turns at having any.
  std::unique_lock<std::mutex> exclude_other_threads();
  Duration last_locked_for{};  // only for the thread that excludes the others

 private:
  int descriptor();
  [[noreturn]] void fail_with(int system_error) const;

  std::string path_;
  int flags_;
  mode_t permissions_ = 0666;
  bool is_on_nfs_;
  bool is_regular_ = false;
  FileIdentity identity_;
  FileIdentity local_identity_;
  std::uint64_t shown_inode_ = 0;
  bool is_on_overlay_ = false;
  std::uint64_t generation_ = 0;
  std::atomic<int> descriptor_ = -1;
  std::atomic<int> sync_error_ = 0;
  std::atomic<int> refusal_class_ = MPI_SUCCESS;  // set by give_up(), after the text
  std::string refusal_text_;
  std::mutex next_to_lock_;
  std::mutex locking_;
};

}  // namespace sluice::mpi
