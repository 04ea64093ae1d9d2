// The rest of MPICH's interface, so that a program which imports it loads. Calling it is an error.
#include <array>

#include "mpi/entry.h"
#include "mpi/objects/error/error_handler.h"

namespace sluice::mpi {
namespace {

// In a function that has a communicator or an error handler, its parameter hides these.
constexpr MPI_Comm comm = MPI_COMM_WORLD;
constexpr MPI_Errhandler errhandler = MPI_ERRHANDLER_NULL;

[[gnu::noinline]] int refuse(const char* function, MPI_Comm owner,
                             MPI_Errhandler given = errhandler) {
  const auto refusal = [] {
    fail(MPI_ERR_UNSUPPORTED_OPERATION, "Sluice does not support this function");
  };
  const ErrorHandler* handler = nullptr;
  try {
    handler = &ErrorHandler::for_communicator(given);
    refusal();
  } catch (const std::exception&) {
    if (handler) return handler->invoke(MPI_COMM_NULL, code_of_current_exception(function + 1));
  }
  return enter_any_time(function, owner, refusal);
}

std::array<int, 2> weight_markers;

}  // namespace

#define SLUICE_FUNCTION(Result, name, parameters) \
  SLUICE_MPI_RETURNING(Result, name) parameters { return refuse(__func__, comm, errhandler); }
#include <sluice_mpi/unsupported.h>

// MPICH's own extensions. A linker insists on them, because its Fortran layer imports them.
#define SLUICE_EXTENSION(name)                                                                    \
  extern "C" [[gnu::visibility("default")]] int PMPIX_##name() { return refuse(__func__, comm); } \
  extern "C" [[gnu::visibility("default"), gnu::alias("PMPIX_" #name)]] int MPIX_##name();
SLUICE_EXTENSION(Comm_agree)
SLUICE_EXTENSION(Comm_failure_ack)
SLUICE_EXTENSION(Comm_failure_get_acked)
SLUICE_EXTENSION(Comm_revoke)
SLUICE_EXTENSION(Comm_shrink)
SLUICE_EXTENSION(Delete_error_class)
SLUICE_EXTENSION(Delete_error_code)
SLUICE_EXTENSION(Delete_error_string)
SLUICE_EXTENSION(GPU_query_support)

// These return an answer, not an error code, and it is no.
#define SLUICE_GPU_QUERY(name)                                               \
  extern "C" [[gnu::visibility("default")]] int PMPIX_##name() { return 0; } \
  extern "C" [[gnu::visibility("default"), gnu::alias("PMPIX_" #name)]] int MPIX_##name();
SLUICE_GPU_QUERY(Query_cuda_support)
SLUICE_GPU_QUERY(Query_hip_support)
SLUICE_GPU_QUERY(Query_ze_support)

// Data that programs import. MPICH's Fortran layer fills in the first two.
#pragma GCC visibility push(default)
extern "C" {
MPI_Fint* MPI_F_STATUS_IGNORE = nullptr;
MPI_Fint* MPI_F_STATUSES_IGNORE = nullptr;
extern int* const MPI_UNWEIGHTED = &weight_markers[0];
extern int* const MPI_WEIGHTS_EMPTY = &weight_markers[1];
}
#pragma GCC visibility pop

}  // namespace sluice::mpi
