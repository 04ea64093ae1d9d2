// The file system's locks, which keep other processes' and threads' locked accesses out of a range
// of a file, unless both only read.
//
// The holder of a lock may be frozen, and a wait in the kernel could not be ended when the job
// fails for that. So a waiter keeps asking, and throws JobFailed. For the same reason, never wait
// for a live rank while holding one.
//
// The kernel keeps no queue of those who keep asking, so ranks that lock a range again and again
// could keep a waiter out for ever. A waiter therefore claims its turn by locking the range's
// shadow, which lies far beyond any data. Others stay back from a range whose shadow is locked.
#pragma once

#include "base/function_ref.h"
#include "mpi/files/transfer/disk_file.h"

namespace sluice::mpi {

inline constexpr FileRange kWholeFile{0, INT64_MAX};

enum class LockNeed : std::uint8_t {
  kOnNfs,      // whose clients see each other's writes only around a lock
  kIfOffered,  // unless the file system has no locks at all
  kForNotes,   // likewise, but the survivors of a failed job wait for it, as they do on NFS
  kAlways,
  kForPointer,  // likewise, but those that have been told of the job's failure wait for it
};

// `call` is the MPI function, for `sluice status`.
void run_locked(const char* call, DiskFile& file, FileRange range, Direction direction,
                LockNeed need, FunctionRef<void()> work);

// Does nothing if a writer holds a lock anywhere in the file.
void run_unless_being_written(DiskFile& file, FunctionRef<void()> work);

// A mark is a lock on a byte far beyond any data, which the number chooses. Another program's lock
// that reaches so far keeps it from being set, and passes for it.
bool try_to_mark(DiskFile& file, std::uint64_t number);
bool has_mark(DiskFile& file, std::uint64_t number);
void remove_mark(DiskFile& file, std::uint64_t number);

// Asks less and less often, and throws JobFailed if the job fails meanwhile.
void poll_until(const char* call, FunctionRef<bool()> is_done);
// The survivors of a failed job may save their data, and must take turns for that. But a lock's
// holder may also be the frozen rank. So this throws JobFailed only once nobody is writing `path`.
void poll_while_written(const char* call, const std::string& path, FunctionRef<bool()> is_done);

}  // namespace sluice::mpi
