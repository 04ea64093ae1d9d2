#include "mpi/files/file_operation.h"

#include <cerrno>
#include <system_error>

#include "base/check.h"
#include "base/scoped_value.h"
#include "mpi/entry.h"
#include "mpi/objects/error/error_codes.h"

namespace sluice::mpi {
namespace {

constinit thread_local FileOperation* current_operation = nullptr;

}  // namespace

std::recursive_mutex& romio_mutex() {
  static std::recursive_mutex instance;
  return instance;
}

// ROMIO ignores the codes of most MPI calls that it makes. If the job failed, it would go on with
// offsets that it has never received. So their errors are thrown past it instead.
void FileOperation::run(FunctionRef<int()> work) {
  const std::lock_guard lock(romio_mutex());
  const ScopedValue as_current(current_operation, this);
  const ScopedValue unwinding(errors_unwind, true);
  const int code = work();
  if (code_ == MPI_SUCCESS) code_ = code;
}

void FileOperation::share_system_error(MPI_Comm comm) {
  const ScopedValue unwinding(errors_unwind, true);
  int anywhere = 0;
  PMPI_Allreduce(&system_error_, &anywhere, 1, MPI_INT, MPI_MAX, comm);
  note_system_error(anywhere);
}

void FileOperation::check() const {
  const auto fail_with = [&](int error_class, const std::string& detail) {
    fail(error_class, "{}{}{}", file_name_, file_name_.empty() ? "" : ": ", detail);
  };
  if (system_error_ != 0) {
    fail_with(class_of_system_error(system_error_), std::generic_category().message(system_error_));
  }
  if (code_ != MPI_SUCCESS)
    fail_with(code_, code_ == noted_class_ ? noted_detail_ : text_of(code_));
}

FileOperation& FileOperation::current() {
  SLUICE_CHECK(current_operation);
  return *current_operation;
}

void FileOperation::note_error(int error_class, std::string detail) {
  noted_class_ = error_class;
  noted_detail_ = std::move(detail);
}

void FileOperation::note_system_error(int system_error) {
  if (system_error_ == 0) system_error_ = system_error;
}

int class_of_system_error(int system_error) {
  switch (system_error) {
    case ENOSPC:
      return MPI_ERR_NO_SPACE;
    case EDQUOT:
      return MPI_ERR_QUOTA;
    case EACCES:
    case EPERM:
      return MPI_ERR_ACCESS;
    case EROFS:
      return MPI_ERR_READ_ONLY;
    case ENOENT:
      return MPI_ERR_NO_SUCH_FILE;
    default:
      return MPI_ERR_IO;
  }
}

}  // namespace sluice::mpi
