// A request that is more than one message, such as a nonblocking collective.
#pragma once

#include <memory>

#include "mpi/objects/communicator.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {

// Every member, and the destructor, runs under the runtime's lock. It should hold a Ref to each
// datatype that it uses.
class Operation : public Task {
 public:
  virtual bool done() const = 0;
  // Called once it is done. It may fail(), and the call that completes the request reports that.
  virtual void check_result() const {}
};

// Advances the operation once, and then as a task until the program completes the request, which
// keeps the communicator alive.
MPI_Request start_operation(Call& call, Communicator& communicator,
                            std::unique_ptr<Operation> operation);

}  // namespace sluice::mpi
