// A request whose work the program does itself, and tells MPI about with MPI_Grequest_complete.
#pragma once

#include <mpi.h>

#include <cstdint>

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

  // What MPI_Request_free does while the request is pending.
  enum class EarlyFree : std::uint8_t {
    kAllowed,  // the program completes it later
    kWaits,    // only a test or a wait would ever complete it
    kRefused,  // it is a collective call
  };

  GeneralizedRequest(const Callbacks& callbacks, void* state,
                     EarlyFree early_free = EarlyFree::kAllowed)
      : callbacks_(callbacks), state_(state), early_free_(early_free) {}

  EarlyFree early_free() const { return early_free_; }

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
  EarlyFree early_free_;
};

// Fails with the code, unless it is MPI_SUCCESS.
void check_callback(int code);

}  // namespace sluice::mpi
