// A reduction operation made by MPI_Op_create.
#pragma once

#include "mpi/objects/object.h"

namespace sluice::mpi {

struct UserFunction {
  using CxxCaller = void(const void* in, void* in_out, int count, MPI_Datatype type,
                         MPI_User_function* function);

  void operator()(const void* in, void* in_out, int count, MPI_Datatype type) const {
    if (cxx_caller) return cxx_caller(in, in_out, count, type, address);
    address(const_cast<void*>(in), in_out, &count, &type);
  }

  MPI_User_function* address;
  CxxCaller* cxx_caller = nullptr;  // set if the function was given to the C++ bindings
};

struct UserOperator : Object<UserOperator, MPI_OP_NULL> {
  UserOperator(MPI_User_function* user_function, bool commutes)
      : function{user_function}, is_commutative(commutes) {}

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

  UserFunction function;
  bool is_commutative;  // only reported: the canonical order never swaps operands
};

}  // namespace sluice::mpi
