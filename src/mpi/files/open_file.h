// What we keep about a file, beside what ROMIO does. The MPI_File is ROMIO's pointer.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/function_ref.h"
#include "mpi/files/file_operation.h"
#include "mpi/files/view.h"
#include "mpi/objects/communicator/communicator.h"

namespace sluice::mpi {

// Whether a call is made by all the ranks that opened the file, and so fails on all or none.
enum class Party : bool { kOneRank, kAllRanks };

struct OpenFile {
  // Null if it is not open. MPI_FILE_NULL has an entry, for the default error handler.
  static std::shared_ptr<OpenFile> find(MPI_File handle);
  static std::shared_ptr<OpenFile> from(MPI_File handle);
  // Collective, once ROMIO has opened it.
  static void add(MPI_File handle, std::string name, int mode, MPI_Comm opened_on);
  static void remove(MPI_File handle);

  // Runs a blocking call of ROMIO's, and fails if that did.
  void run(Party party, FunctionRef<int()> work);
  // For the calls that a file opened with MPI_MODE_SEQUENTIAL refuses.
  void check_not_sequential() const;

  MPI_File handle = MPI_FILE_NULL;
  std::string name;
  Guarded<Ref<ErrorHandler>> error_handler;
  // The ranks that opened it. This communicator's errors return, so the file's requests belong to
  // it: their errors are for the file's handler alone.
  Ref<Communicator> ranks;
  int mode = 0;
  Guarded<std::shared_ptr<const View>> view;
  std::atomic<MPI_Offset> pointer = 0;               // the rank's own, in the view's units
  std::optional<std::uint64_t> bytes_of_split_call;  // between its two halves
  // The errno with which a nonblocking collective call failed on this rank, perhaps while it was
  // writing other ranks' data. They learn of it in the next blocking collective call.
  std::atomic<int> unshared_error = 0;
};

// Like enter(), but errors go to the file's handler, or to the default one if it is not open.
int enter_file(const char* pmpi_name, MPI_File handle, FunctionRef<void()> body);

// For the functions that need nothing but to be passed on.
int pass_to_romio(const char* pmpi_name, MPI_File handle, Party party, FunctionRef<int()> work);

}  // namespace sluice::mpi
