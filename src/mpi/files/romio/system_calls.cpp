// The system calls with which ROMIO moves data. ROMIO must not learn that one has failed: a rank
// would leave a collective call while the others wait for its messages, and a nonblocking call
// would never complete. So the failure is recorded in the operation, which reports it at the end,
// and ROMIO is told that all went well. From then on the operation writes nothing more, since its
// buffers may hold what a failed read left there.
#include <aio.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "mpi/files/file_operation.h"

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

ssize_t read_all(char* data, std::size_t bytes, FunctionRef<ssize_t(std::size_t)> transfer) {
  const ssize_t result = move_all(bytes, transfer);
  if (FileOperation::current().system_error() != 0) std::memset(data, 0, bytes);
  return result;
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
  return read_all(data, bytes, [&](std::size_t done) {
    return pread(file, data + done, bytes - done, offset + static_cast<off_t>(done));
  });
}

ssize_t MPIR_Romio_pwrite(int file, const char* data, std::size_t bytes, off_t offset) {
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
  if (FileOperation::current().system_error() != 0) transfer->aio_nbytes = 0;
  transfer->aio_lio_opcode = LIO_WRITE;
  return aio_write(transfer);
}

int MPIR_Romio_aio_error(const aiocb* transfer) {
  const int outcome = aio_error(transfer);
  if (outcome == EINPROGRESS) return outcome;
  if (outcome != 0) FileOperation::current().note_system_error(outcome);
  return 0;
}

// A transfer stops short, with no error, when the disk fills, and after 2 GiB. Doing the rest here
// either finishes it or finds the error.
ssize_t MPIR_Romio_aio_return(aiocb* transfer) {
  const ssize_t done = std::max<ssize_t>(aio_return(transfer), 0);
  char* rest = static_cast<char*>(const_cast<void*>(transfer->aio_buf)) + done;
  const std::size_t bytes = transfer->aio_nbytes - done;
  const off_t offset = transfer->aio_offset + done;
  return done + (transfer->aio_lio_opcode == LIO_WRITE
                     ? MPIR_Romio_pwrite(transfer->aio_fildes, rest, bytes, offset)
                     : MPIR_Romio_pread(transfer->aio_fildes, rest, bytes, offset));
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace sluice::mpi
