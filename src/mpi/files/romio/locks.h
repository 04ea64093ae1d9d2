// Locks on parts of files. The holder of one may be a rank that has frozen, and a wait in the
// kernel would then never learn that the job has failed. So a lock is tried again and again.
#pragma once

#include <fcntl.h>

#include <cstddef>

namespace sluice::mpi {

// Locks a range for writing, unless ROMIO has, or the file system has no locks.
class WriteLock {
 public:
  WriteLock(int file, off_t offset, std::size_t bytes);
  ~WriteLock();
  WriteLock(const WriteLock&) = delete;
  WriteLock& operator=(const WriteLock&) = delete;

 private:
  int file_;
  flock range_{};
  bool is_ours_ = false;
};

}  // namespace sluice::mpi
