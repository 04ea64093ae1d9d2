// A reduction operation made by MPI_Op_create.
#pragma once

#include <memory>
#include <variant>

#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {

struct UserFunction {
  using CxxCaller = void(const void* in, void* in_out, int count, MPI_Datatype type,
                         MPI_User_function* function);

  struct WithState {
    MPIX_User_function_x* function;
    std::shared_ptr<void> state;
  };

  // A function that takes an int count gets a longer vector in several calls.
  void operator()(const void* in, void* in_out, MPI_Count count, const Datatype& type) const;

  std::variant<MPI_User_function*, MPI_User_function_c*, WithState> address;
  CxxCaller* cxx_caller = nullptr;  // set if the function was given to the C++ bindings
};

struct UserOperator : Object<UserOperator, MPI_OP_NULL> {
  UserOperator(UserFunction user_function, bool commutes)
      : function(std::move(user_function)), is_commutative(commutes) {}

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
