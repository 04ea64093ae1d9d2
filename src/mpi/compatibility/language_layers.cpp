// The private functions that MPICH's Fortran and C++ libraries expect of the C library under them.
// They need these where the languages differ: in attribute values, and in how callbacks are called.
#include "mpi/communicators/caching.h"
#include "mpi/compatibility/fortran_support.h"
#include "mpi/entry.h"
#include "mpi/objects/error/error_handler.h"
#include "mpi/objects/request/message_balance.h"
#include "mpi/objects/request/request.h"
#include "mpi/reductions/user_operator.h"
#include "mpi/windows/service.h"

namespace sluice::mpi {

#pragma GCC visibility push(default)
extern "C" {

int MPII_Comm_set_attr(MPI_Comm comm, int key, void* value, ValueKind kind) {
  return set_comm_attribute(comm, key, {value, kind});
}

int MPII_Comm_get_attr(MPI_Comm comm, int key, void* value, int* flag, ValueKind wanted) {
  return get_comm_attribute(comm, key, value, flag, wanted);
}

int MPII_Type_set_attr(MPI_Datatype type, int key, void* value, ValueKind kind) {
  return set_type_attribute(type, key, {value, kind});
}

int MPII_Type_get_attr(MPI_Datatype type, int key, void* value, int* flag, ValueKind wanted) {
  return get_type_attribute(type, key, value, flag, wanted);
}

// Each of these follows the call that makes its object, even one that failed and made none.

void MPII_Keyval_set_proxy(int handle, CopyCaller* call_copy, DeleteCaller* call_delete) {
  Keyval* key = Keyval::find_created(handle);
  if (!key) return;
  key->call_copy = call_copy;
  key->call_delete = call_delete;
}

void MPII_Op_set_cxx(MPI_Op handle, UserFunction::CxxCaller* caller) {
  if (UserOperator* op = UserOperator::find_created(handle)) op->function.cxx_caller = caller;
}

void MPII_Errhandler_set_cxx(MPI_Errhandler handle, ErrorHandler::CxxCaller* caller) {
  if (ErrorHandler* handler = ErrorHandler::find_created(handle)) handler->cxx_caller = caller;
}

// Not MPICH's, but for the layers of src/abi.
void MPII_Errhandler_set_proxy(MPI_Errhandler handle, ErrorHandler::Proxy* proxy) {
  if (ErrorHandler* handler = ErrorHandler::find_created(handle)) handler->proxy = proxy;
}

// These two are not MPICH's, but for libsluice-checkpoint.
int MPII_Complete_one_sided() {
  return enter("sluice_checkpoint_begin", [&](const char* name) {
    Call call(name);
    await_all_windows(call);
  });
}

int MPII_Get_message_balance(std::int64_t* balance) {
  return enter("sluice_checkpoint_commit", [&](const char* name) {
    Call call(name);
    Request::release_abandoned(call);
    *balance = MessageBalance::count + Request::count_open_collectives(call);
  });
}

void MPII_Grequest_set_lang_f77(MPI_Request handle) {
  enter("PMPI_Grequest_start", [&](const char* name) {
    Call call(name);
    Request::from(call, handle).generalized()->has_fortran_callbacks = true;
  });
}

int MPII_Win_set_attr(MPI_Win window, int key, void* value, ValueKind kind) {
  return set_window_attribute(window, key, {value, kind});
}

int MPII_Win_get_attr(MPI_Win window, int key, void* value, int* flag, ValueKind wanted) {
  return get_window_attribute(window, key, value, flag, wanted);
}

// The mpi_f08 module's MPI_STATUS_IGNORE and the like are variables, which it tells by their
// addresses. It defines them too, and the dynamic linker makes both libraries use the same ones.
MPI_F08_status MPIR_F08_MPI_STATUS_IGNORE_OBJ;
MPI_F08_status MPIR_F08_MPI_STATUSES_IGNORE_OBJ;
MPI_F08_status* MPI_F08_STATUS_IGNORE;
MPI_F08_status* MPI_F08_STATUSES_IGNORE;
int* MPIR_C_MPI_UNWEIGHTED;
int* MPIR_C_MPI_WEIGHTS_EMPTY;

// gfortran's LOGICAL values.
int MPIR_fortran_false = 0;
int MPIR_fortran_true = 1;

}  // extern "C"
#pragma GCC visibility pop

namespace {

// An initial value would not do: the linker may choose the Fortran library's definition, which has
// none.
[[gnu::constructor]] void set_markers_for_mpi_f08() {
  MPI_F08_STATUS_IGNORE = &MPIR_F08_MPI_STATUS_IGNORE_OBJ;
  MPI_F08_STATUSES_IGNORE = &MPIR_F08_MPI_STATUSES_IGNORE_OBJ;
  MPIR_C_MPI_UNWEIGHTED = MPI_UNWEIGHTED;
  MPIR_C_MPI_WEIGHTS_EMPTY = MPI_WEIGHTS_EMPTY;
}

}  // namespace

}  // namespace sluice::mpi
