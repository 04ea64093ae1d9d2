#include "mpi/objects/request/generalized_request.h"

#include "mpi/objects/error/error.h"
#include "mpi/objects/request/status.h"

namespace sluice::mpi {
namespace {

// A Fortran subroutine gives its error code in one more argument.
template <class... Arguments>
int call_fortran(auto* function, Arguments... arguments) {
  using Subroutine = void(Arguments..., MPI_Fint*);
  MPI_Fint code = MPI_SUCCESS;
  reinterpret_cast<Subroutine*>(reinterpret_cast<void (*)()>(function))(arguments..., &code);
  return code;
}

}  // namespace

// The callback gets a status even if the program wants none, and cannot change MPI_ERROR.
int GeneralizedRequest::query(MPI_Status* status) const {
  MPI_Status answer;
  fill_empty(&answer);
  int code = MPI_SUCCESS;
  if (callbacks_.query) {
    code = has_fortran_callbacks ? call_fortran(callbacks_.query, state_, &answer)
                                 : callbacks_.query(state_, &answer);
  }
  fill(status, answer.MPI_SOURCE, answer.MPI_TAG, bytes_in(answer), was_cancelled(answer));
  return code;
}

int GeneralizedRequest::free() const {
  if (!callbacks_.free) return MPI_SUCCESS;
  return has_fortran_callbacks ? call_fortran(callbacks_.free, state_) : callbacks_.free(state_);
}

int GeneralizedRequest::cancel() const {
  if (!callbacks_.cancel) return MPI_SUCCESS;
  MPI_Fint complete = is_complete;
  return has_fortran_callbacks ? call_fortran(callbacks_.cancel, state_, &complete)
                               : callbacks_.cancel(state_, complete);
}

int GeneralizedRequest::poll() const {
  MPI_Status unused{};
  return callbacks_.poll(state_, &unused);
}

void check_callback(int code) {
  if (code != MPI_SUCCESS) fail(code, "a callback of a generalized request failed");
}

}  // namespace sluice::mpi
