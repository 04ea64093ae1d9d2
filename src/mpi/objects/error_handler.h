// What happens when a call fails.
#pragma once

#include "mpi/objects/object.h"

namespace sluice::mpi {

class ErrorHandler : public Object<ErrorHandler, MPI_ERRHANDLER_NULL> {
 public:
  explicit ErrorHandler(MPI_Comm_errhandler_function* function) : function_(function) {}
  static ErrorHandler& from(MPI_Errhandler handle);

  // Ends the process, returns, or calls the program: hold no Call around it.
  void invoke(MPI_Comm comm, int code) const;

 private:
  MPI_Comm_errhandler_function* function_;  // null if predefined
};

}  // namespace sluice::mpi
