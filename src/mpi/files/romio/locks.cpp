#include "mpi/files/romio/locks.h"

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <thread>

#include "mpi/files/file_operation.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {
namespace {

int wait_for_lock(int file, flock* range) {
  using namespace std::chrono_literals;
  for (std::chrono::microseconds pause = 10us;; pause = std::min(2 * pause, 1000us)) {
    const int outcome = fcntl(file, F_SETLK, range);
    if (outcome == 0 || (errno != EAGAIN && errno != EACCES)) return outcome;
    check_job();
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace

WriteLock::WriteLock(int file, off_t offset, std::size_t bytes) : file_(file) {
  if (bytes == 0 || FileOperation::current().romio_holds_lock) return;
  range_.l_type = F_WRLCK;
  range_.l_whence = SEEK_SET;
  range_.l_start = offset;
  range_.l_len = static_cast<off_t>(bytes);
  is_ours_ = wait_for_lock(file, &range_) == 0;
}

WriteLock::~WriteLock() {
  range_.l_type = F_UNLCK;
  if (is_ours_) fcntl(file_, F_SETLK, &range_);
}

// ROMIO uses it for nothing but locks.
extern "C" [[gnu::visibility("default")]] int MPIR_Romio_fcntl(int file, int command,
                                                               flock* range) {
  const int outcome =
      command == F_SETLKW ? wait_for_lock(file, range) : fcntl(file, command, range);
  FileOperation::current().romio_holds_lock = outcome == 0 && range->l_type != F_UNLCK;
  return outcome;
}

}  // namespace sluice::mpi
