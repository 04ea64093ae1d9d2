// Error handlers, classes and codes.
#include "mpi/entry.h"
#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/error/error_codes.h"
#include "mpi/text.h"

namespace sluice::mpi {

SLUICE_MPI(Error_class)(int code, int* error_class) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    const std::optional<int> found = class_of(code);
    if (!found) fail(MPI_ERR_ARG, "{} is not an error code", code);
    required(error_class, "class") = *found;
  });
}

SLUICE_MPI(Error_string)(int code, char* text, int* length) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    required(length, "length") = copy_out(text_of(code), text, MPI_MAX_ERROR_STRING);
  });
}

SLUICE_MPI(Add_error_class)(int* error_class) {
  return enter(__func__, [&] { required(error_class, "class") = add_error_class(); });
}

SLUICE_MPI(Add_error_code)(int error_class, int* code) {
  return enter(__func__, [&] { required(code, "code") = add_error_code(error_class); });
}

SLUICE_MPI(Add_error_string)(int code, const char* text) {
  return enter(__func__, [&] { set_error_text(code, &required(text, "string")); });
}

SLUICE_MPI(Remove_error_class)(int error_class) {
  return enter(__func__, [&] { remove_error_class(error_class); });
}

SLUICE_MPI(Remove_error_code)(int code) {
  return enter(__func__, [&] { remove_error_code(code); });
}

SLUICE_MPI(Remove_error_string)(int code) {
  return enter(__func__, [&] { set_error_text(code, ""); });
}

SLUICE_MPI(Comm_create_errhandler)
(MPI_Comm_errhandler_function* function, MPI_Errhandler* handler) {
  return enter(__func__, [&] {
    required(function, "function");
    required(handler, "handler") = ErrorHandler::create(function)->give_to_program();
  });
}

SLUICE_MPI(Comm_set_errhandler)(MPI_Comm comm, MPI_Errhandler handler) {
  return enter(__func__, comm, [&] {
    Communicator::from(comm).error_handler.set(ErrorHandler::for_communicator(handler));
  });
}

SLUICE_MPI(Comm_get_errhandler)(MPI_Comm comm, MPI_Errhandler* handler) {
  return enter(__func__, comm, [&] {
    required(handler, "handler") = Communicator::from(comm).error_handler.get()->give_to_program();
  });
}

SLUICE_MPI(Comm_call_errhandler)(MPI_Comm comm, int code) {
  return enter(__func__, comm,
               [&] { Communicator::from(comm).error_handler.get()->invoke(comm, code); });
}

SLUICE_MPI(Errhandler_free)(MPI_Errhandler* handler) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    ErrorHandler::from(required(handler, "handler")).take_from_program(*handler, MPI_ERR_ARG);
  });
}

}  // namespace sluice::mpi
