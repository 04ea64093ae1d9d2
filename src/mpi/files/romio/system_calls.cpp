// The system calls with which ROMIO moves data. ROMIO must not learn that one has failed: a rank
// would leave a collective call while the others wait for its messages, and a nonblocking call
// would never complete. So the failure is recorded in the operation, which reports it at the end,
// and ROMIO is told that all went well. From then on the operation writes nothing more, since its
// buffers may hold what a failed read left there.
//
// To write data with holes, ROMIO reads the whole range and writes it back, which would undo a
// write that another call made into a hole meanwhile. It locks the range in an independent call,
// but that helps only if every write takes the lock. In a collective call it takes none, and none
// can be held while ranks wait for each other, so the holes are read once more just before they are
// written.
#include <aio.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "mpi/files/file_operation.h"
#include "mpi/files/romio/locks.h"

namespace sluice::mpi {
namespace {

// Repeats transfer(bytes_done) until all is moved or the file ends. Returns what ROMIO is told.
ssize_t move_all(std::size_t bytes, FunctionRef<ssize_t(std::size_t)> transfer) {
  FileOperation& operation = FileOperation::current();
  std::size_t done = 0;
  while (done < bytes && operation.system_error() == 0) {
    const ssize_t moved = transfer(done);
    if (moved == 0) return static_cast<ssize_t>(done);
    if (moved > 0) done += moved;
    if (moved < 0 && errno != EINTR) operation.note_system_error(errno);
  }
  return static_cast<ssize_t>(bytes);
}

// ROMIO writes back the holes that it has read, even past the end of the file. They must be zeros.
ssize_t read_all(char* data, std::size_t bytes, FunctionRef<ssize_t(std::size_t)> transfer) {
  const ssize_t result = move_all(bytes, transfer);
  if (FileOperation::current().system_error() != 0) std::memset(data, 0, bytes);
  std::memset(data + result, 0, bytes - result);
  return result;
}

ssize_t read_at(int file, char* data, std::size_t bytes, off_t offset) {
  return read_all(data, bytes, [&](std::size_t done) {
    return pread(file, data + done, bytes - done, offset + static_cast<off_t>(done));
  });
}

// A byte that still equals its background is a hole, or is being written with the value that it
// had.
void refresh_holes(int file, char* data, const std::vector<char>& background, off_t offset) {
  std::vector<char> latest(background.size());
  read_at(file, latest.data(), latest.size(), offset);
  if (latest == background) return;
  for (std::size_t i = 0; i < latest.size(); ++i) {
    if (data[i] == background[i]) data[i] = latest[i];
  }
}

// A transfer in the background could not hold a lock, so it has been made at once. ROMIO is left to
// wait for an empty one; its count is not used.
int start_empty(aiocb* transfer) {
  transfer->aio_nbytes = 0;
  return aio_read(transfer);
}

char* data_of(const aiocb* transfer) {
  return static_cast<char*>(const_cast<void*>(transfer->aio_buf));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

ssize_t MPIR_Romio_read(int file, char* data, std::size_t bytes) {
  return read_all(data, bytes,
                  [&](std::size_t done) { return read(file, data + done, bytes - done); });
}

ssize_t MPIR_Romio_write(int file, const char* data, std::size_t bytes) {
  return move_all(bytes, [&](std::size_t done) { return write(file, data + done, bytes - done); });
}

ssize_t MPIR_Romio_pread(int file, char* data, std::size_t bytes, off_t offset) {
  FileOperation& operation = FileOperation::current();
  const ssize_t result = read_at(file, data, bytes, offset);
  if (operation.is_collective_write) operation.background.assign(data, data + bytes);
  return result;
}

ssize_t MPIR_Romio_pwrite(int file, char* data, std::size_t bytes, off_t offset) {
  const WriteLock lock(file, offset, bytes);
  const std::vector<char> background = std::exchange(FileOperation::current().background, {});
  if (background.size() == bytes) refresh_holes(file, data, background, offset);
  return move_all(bytes, [&](std::size_t done) {
    return pwrite(file, data + done, bytes - done, offset + static_cast<off_t>(done));
  });
}

// A network file system may report a full disk only now. Devices have nothing to flush.
int MPIR_Romio_fsync(int file) {
  if (fsync(file) != 0 && errno != EINVAL) FileOperation::current().note_system_error(errno);
  return 0;
}

int MPIR_Romio_aio_write(aiocb* transfer) {
  MPIR_Romio_pwrite(transfer->aio_fildes, data_of(transfer), transfer->aio_nbytes,
                    transfer->aio_offset);
  return start_empty(transfer);
}

int MPIR_Romio_aio_read(aiocb* transfer) {
  if (!FileOperation::current().is_collective_write) return aio_read(transfer);
  MPIR_Romio_pread(transfer->aio_fildes, data_of(transfer), transfer->aio_nbytes,
                   transfer->aio_offset);
  return start_empty(transfer);
}

int MPIR_Romio_aio_error(const aiocb* transfer) {
  const int outcome = aio_error(transfer);
  if (outcome == EINPROGRESS) return outcome;
  if (outcome != 0 && transfer->aio_nbytes > 0) FileOperation::current().note_system_error(outcome);
  return 0;
}

// A read stops short, with no error, after 2 GiB.
ssize_t MPIR_Romio_aio_return(aiocb* transfer) {
  const ssize_t done = std::max<ssize_t>(aio_return(transfer), 0);
  return done + read_at(transfer->aio_fildes, data_of(transfer) + done, transfer->aio_nbytes - done,
                        transfer->aio_offset + done);
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace sluice::mpi
