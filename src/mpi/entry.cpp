#include "mpi/entry.h"

#include <fmt/format.h>

#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/error/error_codes.h"

namespace sluice::mpi {

int raise_current_exception(const char* name, MPI_Comm comm) {
  const auto code_for = [&](int error_class, const char* detail) {
    return make_error_code(error_class, fmt::format("{}: {}", name, detail));
  };
  int code = MPI_SUCCESS;
  try {
    throw;
  } catch (const AlreadyRaised& raised) {
    return raised.code;
  } catch (const JobFailed&) {
    code = kJobFailedCode;
  } catch (const Error& error) {
    code = code_for(error.error_class, error.what());
  } catch (const std::bad_alloc&) {
    code = code_for(MPI_ERR_NO_MEM, "out of memory");
  } catch (const std::exception& error) {
    code = code_for(MPI_ERR_OTHER, error.what());
  }

  const Communicator* owner = Communicator::find(comm);
  if (!owner) owner = Communicator::find(MPI_COMM_WORLD);
  if (owner) return owner->error_handler.get()->invoke(owner->handle(), code);
  return ErrorHandler::from(MPI_ERRORS_ARE_FATAL).invoke(MPI_COMM_NULL, code);
}

}  // namespace sluice::mpi
