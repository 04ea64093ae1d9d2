// The hints that ROMIO may be given once a file is open. It allocates its collective buffer when it
// opens the file, but believes a later cb_buffer_size, and then writes past the buffer's end.
#pragma once

#include "mpi/entry.h"

namespace sluice::mpi {

// Use it only within FileOperation::run().
class LaterHints {
 public:
  explicit LaterHints(MPI_Info given) {
    if (given == MPI_INFO_NULL) return;
    PMPI_Info_dup(given, &handle_);
    PMPI_Info_set(handle_, "cb_buffer_size", "0");  // since deleting a missing key is an error
    PMPI_Info_delete(handle_, "cb_buffer_size");
  }
  ~LaterHints() {
    if (handle_ != MPI_INFO_NULL) PMPI_Info_free(&handle_);
  }
  LaterHints(const LaterHints&) = delete;
  LaterHints& operator=(const LaterHints&) = delete;

  MPI_Info handle() const { return handle_; }

 private:
  MPI_Info handle_ = MPI_INFO_NULL;
};

}  // namespace sluice::mpi
