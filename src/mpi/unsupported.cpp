// The rest of MPICH's interface, so that a program which imports it loads. Calling it is an error.
#include <array>

#include "mpi/entry.h"

namespace sluice::mpi {
namespace {

// In a function that has a communicator, its parameter hides this.
constexpr MPI_Comm comm = MPI_COMM_WORLD;

template <class Result>
[[gnu::noinline]] Result refuse(const char* function, MPI_Comm owner) {
  const int code = enter_any_time(function, owner, [] {
    fail(MPI_ERR_UNSUPPORTED_OPERATION, "Sluice does not support this function");
  });
  if constexpr (std::is_pointer_v<Result>) {
    return nullptr;
  } else {
    return code;
  }
}

std::array<int, 2> weight_markers;

}  // namespace

#define SLUICE_FUNCTION(Result, name, parameters) \
  SLUICE_MPI_RETURNING(Result, name) parameters { return refuse<Result>(__func__, comm); }
#include <sluice_mpi/unsupported.h>

// Data that programs import. MPICH's Fortran layer fills in the first two.
#pragma GCC visibility push(default)
extern "C" {
MPI_Fint* MPI_F_STATUS_IGNORE = nullptr;
MPI_Fint* MPI_F_STATUSES_IGNORE = nullptr;
MPI_F08_status* MPI_F08_STATUS_IGNORE = nullptr;
MPI_F08_status* MPI_F08_STATUSES_IGNORE = nullptr;
MPI_T_pvar_handle MPI_T_PVAR_ALL_HANDLES = nullptr;
extern int* const MPI_UNWEIGHTED = &weight_markers[0];
extern int* const MPI_WEIGHTS_EMPTY = &weight_markers[1];
}
#pragma GCC visibility pop

}  // namespace sluice::mpi
