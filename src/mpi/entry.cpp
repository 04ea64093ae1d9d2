#include "mpi/entry.h"

#include <fmt/format.h>

#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/error/error_codes.h"

namespace sluice::mpi {

int code_of_current_exception(const char* name) {
  if (ErrorHandler::threw_current_exception()) throw;
  const auto code_for = [&](int error_class, const char* detail) {
    try {
      return make_error_code(error_class, fmt::format("{}: {}", name, detail));
    } catch (const std::bad_alloc&) {
      return error_class;  // which is a code too, and needs no memory for a text
    }
  };
  try {
    throw;
  } catch (const JobFailed&) {
    this_process.was_told_of_failure = true;
    return kJobFailedCode;
  } catch (const Error& error) {
    return code_for(error.error_class, error.what());
  } catch (const std::bad_alloc&) {
    return code_for(MPI_ERR_NO_MEM, "out of memory");
  } catch (const std::exception& error) {
    return code_for(MPI_ERR_OTHER, error.what());
  }
}

int raise_current_exception(const char* name, MPI_Comm comm) {
  int code = MPI_SUCCESS;
  try {
    throw;
  } catch (const AlreadyRaised& raised) {
    return raised.code;
  } catch (const std::exception&) {
    code = code_of_current_exception(name);
  }

  const Communicator* owner = Communicator::find(comm);
  if (!owner) owner = Communicator::find(MPI_COMM_WORLD);
  if (!owner) return ErrorHandler::from(MPI_ERRORS_ARE_FATAL).invoke(MPI_COMM_NULL, code);
  const int object = owner->window == MPI_WIN_NULL ? owner->handle() : owner->window;
  return owner->error_handler.get()->invoke(object, code);
}

}  // namespace sluice::mpi
