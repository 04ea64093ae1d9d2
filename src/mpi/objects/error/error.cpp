#include "mpi/objects/error/error.h"

#include <fmt/format.h>

namespace sluice::mpi {

void throw_error(int error_class, fmt::string_view format, fmt::format_args arguments) {
  throw Error(error_class, fmt::vformat(format, arguments));
}

void fail_job() { throw JobFailed(); }

}  // namespace sluice::mpi
