// A request whose work the program does itself, and tells MPI about with MPI_Grequest_complete.
#pragma once

#include <mpi.h>

namespace sluice::mpi {

// The callbacks may call MPI, so hold no Call around any member function. Each returns the
// callback's error code.
class GeneralizedRequest {
 public:
  struct Callbacks {
    MPI_Grequest_query_function* query;
    MPI_Grequest_free_function* free;
    MPI_Grequest_cancel_function* cancel;
    // MPICH's extension, for work that has no thread of its own: tests and waits call it.
    MPIX_Grequest_poll_function* poll = nullptr;
  };

  GeneralizedRequest(const Callbacks& callbacks, void* state)
      : callbacks_(callbacks), state_(state) {}

  int query(MPI_Status* status) const;
  int free() const;
  int cancel() const;
  int poll() const;

  // The runtime's lock guards these, as it does the request. Callbacks are run on a copy.
  bool needs_polling() const { return callbacks_.poll && !is_complete; }
  bool is_complete = false;
  bool has_fortran_callbacks = false;

 private:
  Callbacks callbacks_;
  void* state_;
};

// Fails with the code, unless it is MPI_SUCCESS.
void check_callback(int code);

}  // namespace sluice::mpi
