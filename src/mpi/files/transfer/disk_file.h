// A file as the operating system offers it, with failures as MPI's errors.
//
// Every function may wait for the disk, so hold no Call around any. The progress thread then serves
// the rank's messages, as it does while the program computes. Any thread may call them.
#pragma once

#include <atomic>
#include <mutex>
#include <string>

#include "mpi/files/transfer/batch.h"

namespace sluice::mpi {

enum class Direction : bool { kRead, kWrite };

class DiskFile {
 public:
  // The name is as the program gave it. The flags are those of open(2), which is called at the
  // first use.
  DiskFile(std::string_view name, int flags);

  static void remove(std::string_view name);

  // It is absolute, since the program may change its working directory.
  const std::string& path() const { return path_; }
  void open(int extra_flags = 0);
  bool was_opened() const { return descriptor_.load() >= 0; }
  void close();
  ~DiskFile();

  // Reads stop at the end of the file, and return how many bytes they have read.
  std::size_t read(std::uint64_t offset, Bytes out);
  std::size_t read(RunCursor runs, Bytes out);
  void write(std::uint64_t offset, ConstBytes in);
  void write(RunCursor runs, ConstBytes in);

  // Normally a write touches no byte between its runs. It is faster to read short gaps and write
  // them back, but that would undo whatever someone else wrote there meanwhile. So it is done only
  // if the program asks for it, and then every write locks its range.
  void set_fills_gaps(bool fills_gaps) { fills_gaps_ = fills_gaps; }

  std::uint64_t size(const char* call);
  void resize(std::uint64_t bytes);
  void reserve(std::uint64_t bytes);
  void sync();

  // Keeps other processes' and threads' locked accesses out of a range, unless both only read.
  //
  // The holder of a lock may be frozen, and a wait in the kernel could not be ended when the job
  // fails for that. So a waiter keeps asking, and throws JobFailed. For the same reason, never wait
  // for another rank while holding one.
  class Lock {
   public:
    enum class Need : bool {
      // Only on NFS, whose clients see each other's writes only around a lock, and for writes to a
      // file that fills gaps. Otherwise this does nothing.
      kWhereUnsafeWithout,
      kAlways,
    };
    // `call` is the MPI function, for `sluice status`.
    Lock(const char* call, DiskFile& file, FileRange range, Direction direction, Need need);
    Lock(const Lock&) = delete;
    ~Lock();

   private:
    bool try_to_set(short type) const;

    DiskFile& file_;
    FileRange range_;
    std::unique_lock<std::mutex> among_threads_;  // they share the descriptor, and so its locks
  };

 private:
  int descriptor();
  [[noreturn]] void fail_with(int system_error) const;

  std::string path_;
  std::atomic<int> flags_;
  bool is_on_nfs_;
  std::atomic<bool> fills_gaps_ = false;
  std::mutex opening_;
  std::atomic<int> descriptor_ = -1;
  std::mutex locking_;
};

}  // namespace sluice::mpi
