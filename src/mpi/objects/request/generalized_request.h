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

  // What MPI_Request_free does.
  enum class Freeing : std::uint8_t {
    kAllowed,  // the program completes it later
    kWaits,    // so that the program hears of its error
    kRefused,  // it is a collective call
  };

  GeneralizedRequest(const Callbacks& callbacks, void* state, Freeing freeing = Freeing::kAllowed)
      : callbacks_(callbacks), state_(state), freeing_(freeing) {}

  Freeing freeing() const { return freeing_; }
  bool is_of_a_file() const { return freeing_ != Freeing::kAllowed; }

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
  Freeing freeing_;
};

// Fails with the code, unless it is MPI_SUCCESS.
void check_callback(int code);

}  // namespace sluice::mpi
