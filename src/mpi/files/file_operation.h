// One piece of work that ROMIO does for the program, and what has gone wrong in it.
//
// ROMIO is an ordinary user of MPI: it runs on the program's thread, and never holds the runtime's
// lock while it waits for a disk. The progress thread serves the rank's messages meanwhile, as it
// does when the program computes.
#pragma once

#include <mpi.h>

#include <mutex>
#include <string>
#include <vector>

#include "base/function_ref.h"

namespace sluice::mpi {

// ROMIO takes one thread at a time. Take this before the runtime's lock, never after it.
std::recursive_mutex& romio_mutex();

class FileOperation {
 public:
  // The name is for the text of errors.
  explicit FileOperation(std::string file_name) : file_name_(std::move(file_name)) {}

  // Calls into ROMIO, under its lock. The work returns ROMIO's code.
  void run(FunctionRef<int()> work);

  // Collective: if the file system has failed any rank, this operation fails on all of them.
  void share_system_error(MPI_Comm comm);
  // Fails if the operation has.
  void check() const;
  bool was_refused() const { return code_ != MPI_SUCCESS; }

  // For the functions that ROMIO imports: the operation that this thread is running.
  static FileOperation& current();
  void note_error(int error_class, std::string detail);
  // An errno, or 0. The first one counts.
  void note_system_error(int system_error);
  int system_error() const { return system_error_; }

  bool romio_holds_lock = false;
  bool is_collective_write = false;
  // What such a write has last read, and is about to write back with the new data in it.
  std::vector<char> background;

 private:
  std::string file_name_;
  int code_ = MPI_SUCCESS;
  int system_error_ = 0;
  // ROMIO recovers from some errors, so a note counts only if it returns that class.
  int noted_class_ = MPI_SUCCESS;
  std::string noted_detail_;
};

int class_of_system_error(int system_error);

}  // namespace sluice::mpi
