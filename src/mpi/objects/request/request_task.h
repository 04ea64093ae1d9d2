// A request that is more than one message, such as a nonblocking collective.
#pragma once

#include <memory>

#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {

// Every member, and the destructor, runs under the runtime's lock. It should hold a Ref to each
// datatype that it uses.
class RequestTask : public Task {
 public:
  virtual bool is_collective() const { return true; }
  // Called once it is done. It may fail(), and the call that completes the request reports that.
  virtual void check_result() const {}
  // Called by MPI_Start, if the request is persistent, before the task is advanced again.
  virtual void prepare_next_run(Call& /*call*/) {}
  // Called instead if that call, or an MPI_Startall that names the request, fails first.
  virtual void on_start_refused() {}
};

// Advances it once, and then with the runtime until it is done. The request keeps the communicator
// alive.
MPI_Request start_request_task(Call& call, Communicator& communicator,
                               std::unique_ptr<RequestTask> task);

// Makes a persistent request, which does nothing until MPI_Start.
MPI_Request keep_request_task(Call& call, Communicator& communicator,
                              std::unique_ptr<RequestTask> task);

}  // namespace sluice::mpi
