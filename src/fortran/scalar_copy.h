// The compiler keeps a scalar expression, as in MPI_Isend(rank + 1, ...), on the stack until the
// call returns. No interface can tell it from a variable. So a nonblocking send of no more bytes
// than the widest number has sends a copy, whatever count and datatype describe them.
#pragma once

#include "fortran/section_copies.h"

namespace sluice::fortran {

class ScalarCopy {
 public:
  // If it makes a copy, `buffer` is then the copy's address.
  ScalarCopy(void*& buffer, MPI_Count count, MPI_Datatype type);
  void give_to(MPI_Request request);

 private:
  std::unique_ptr<mpi::BufferCopies> copy_;
};

}  // namespace sluice::fortran
