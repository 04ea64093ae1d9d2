// A reduction operation made by MPI_Op_create.
#pragma once

#include "mpi/objects/object.h"

namespace sluice::mpi {

struct UserOperator : Object<UserOperator, MPI_OP_NULL> {
  UserOperator(MPI_User_function* user_function, bool commutes)
      : function(user_function), is_commutative(commutes) {}

  static bool is_predefined_operator(MPI_Op handle) {
    return MPI_MAX <= handle && handle <= MPI_NO_OP;
  }
  static UserOperator& from(MPI_Op handle) {
    UserOperator* found = find_created(handle);
    if (!found) {
      fail(MPI_ERR_OP, "{:#x} is not an operation from MPI_Op_create",
           static_cast<unsigned>(handle));
    }
    return *found;
  }

  MPI_User_function* function;
  bool is_commutative;  // only reported: the canonical order never swaps operands
};

}  // namespace sluice::mpi
