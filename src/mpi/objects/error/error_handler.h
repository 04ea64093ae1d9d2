// What happens when a call fails.
#pragma once

#include "mpi/objects/object.h"

namespace sluice::mpi {

// C++'s MPI::ERRORS_THROW_EXCEPTIONS. Here it returns the code, and that layer throws.
inline constexpr MPI_Errhandler kErrorsThrowExceptions = 0x54000002;

class ErrorHandler : public Object<ErrorHandler, MPI_ERRHANDLER_NULL> {
 public:
  explicit ErrorHandler(MPI_Comm_errhandler_function* function) : function_(function) {}
  static ErrorHandler& from(MPI_Errhandler handle);

  // Ends the process, returns, or calls the program: hold no Call around it. Gives the code that
  // the failed call is to return.
  int invoke(MPI_Comm comm, int code) const;

  // Set if the function was given to the C++ bindings. The kind of a communicator is 0.
  using CxxCaller = void(int kind, int* handle, int* code, MPI_Comm_errhandler_function* function);
  CxxCaller* cxx_caller = nullptr;

 private:
  MPI_Comm_errhandler_function* function_;  // null if predefined
};

}  // namespace sluice::mpi
