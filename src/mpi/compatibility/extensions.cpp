// Small extensions of MPICH's. Its C++ bindings make their operations and error handlers with
// these.
#include "mpi/entry.h"
#include "mpi/objects/error/error_handler.h"
#include "mpi/reductions/user_operator.h"

namespace sluice::mpi {
namespace {

// The last user may let go of it under the runtime's lock, where the program's code must not run.
std::shared_ptr<void> share_state(void* state, MPIX_Destructor_function* destructor) {
  return {state, [destructor](void* unused) {
            if (destructor) DeferredWork::run_outside_lock([=] { destructor(unused); });
          }};
}

template <class Handle>
int create_error_handler(const char* pmpi_name, ErrorHandler::Subject subject,
                         void (*function)(Handle, int, void*), MPIX_Destructor_function* destructor,
                         void* state, MPI_Errhandler* handler) {
  return enter(pmpi_name, [&] {
    required(function, "function");
    required(handler, "handler");
    const auto closure = [function, shared = share_state(state, destructor)](void* object,
                                                                             int code) {
      function(*static_cast<Handle*>(object), code, shared.get());
    };
    *handler = ErrorHandler::create(closure, subject)->give_to_program();
  });
}

}  // namespace

SLUICE_MPIX(Op_create_x)
(MPIX_User_function_x* function, MPIX_Destructor_function* destructor, int commute, void* state,
 MPI_Op* op) {
  return enter(__func__, [&] {
    required(function, "function");
    required(op, "op");
    const UserFunction::WithState own{function, share_state(state, destructor)};
    *op = UserOperator::create(UserFunction{own}, commute != 0)->give_to_program();
  });
}

SLUICE_MPIX(Comm_create_errhandler_x)
(MPIX_Comm_errhandler_function_x* function, MPIX_Destructor_function* destructor, void* state,
 MPI_Errhandler* handler) {
  return create_error_handler(__func__, ErrorHandler::Subject::kCommunicators, function, destructor,
                              state, handler);
}

SLUICE_MPIX(File_create_errhandler_x)
(MPIX_File_errhandler_function_x* function, MPIX_Destructor_function* destructor, void* state,
 MPI_Errhandler* handler) {
  return create_error_handler(__func__, ErrorHandler::Subject::kFiles, function, destructor, state,
                              handler);
}

SLUICE_MPIX(Win_create_errhandler_x)
(MPIX_Win_errhandler_function_x* function, MPIX_Destructor_function* destructor, void* state,
 MPI_Errhandler* handler) {
  return create_error_handler(__func__, ErrorHandler::Subject::kWindows, function, destructor,
                              state, handler);
}

SLUICE_MPIX(Delete_error_class)(int error_class) { return PMPI_Remove_error_class(error_class); }

SLUICE_MPIX(Delete_error_code)(int code) { return PMPI_Remove_error_code(code); }

SLUICE_MPIX(Delete_error_string)(int code) { return PMPI_Remove_error_string(code); }

// After an error the answer is yes, so that the program goes on to a wait, which reports it.
SLUICE_MPIX(Request_is_complete)(MPI_Request request) {
  int is_done = 0;
  return PMPI_Request_get_status(request, &is_done, MPI_STATUS_IGNORE) != MPI_SUCCESS || is_done;
}

}  // namespace sluice::mpi
