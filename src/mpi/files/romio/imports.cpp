// The private functions that ROMIO expects of the MPICH around it, as of version 4.0.2.
#include <fmt/format.h>

#include <cerrno>
#include <cstdarg>
#include <cstring>
#include <string_view>

#include "mpi/files/file_operation.h"
#include "mpi/objects/datatype/datatype.h"
#include "mpi/objects/error/error_codes.h"

namespace sluice::mpi {

#pragma GCC visibility push(default)
extern "C" {

int MPIR_Ext_init() { return MPI_SUCCESS; }

// FileOperation holds the lock already.
void MPIR_Ext_cs_enter() {}
void MPIR_Ext_cs_exit() {}

int MPIR_Ext_assert_fail(const char* condition, const char* file, int line) {
  fail(MPI_ERR_INTERN, "ROMIO expected {} at {}:{}", condition, file, line);
}

int MPIR_Ext_datatype_iscommitted(MPI_Datatype handle) {
  try {
    Datatype::committed(handle);
    return MPI_SUCCESS;
  } catch (const Error& error) {
    FileOperation::current().note_error(error.error_class, error.what());
    return error.error_class;
  }
}

// This must be exact. ROMIO copies a contiguous type as plain bytes, so one that is dense but out
// of order must be refused. It also takes types apart only as far as it is told that it must, and
// gets some wrong if it is told so needlessly. It allows for data that starts after the buffer's
// address, but not before.
void MPIR_Datatype_iscontig(MPI_Datatype handle, int* flag) {
  const Datatype& type = Datatype::from(handle);
  *flag = type.is_contiguous() && type.extent() == static_cast<MPI_Aint>(type.size()) &&
          type.true_lower_bound() >= 0;
}

// ROMIO sends its codes to other ranks, where ours would mean nothing, so it gets bare classes.
// `key` names a message in MPICH's catalogue, and `format` is that key with printf's conversions.
int MPIR_Romio_note_error(int cause, int /*is_fatal*/, const char* /*function*/, int /*line*/,
                          int error_class, const char* key, const char* format, ...) {
  const int system_error = errno;
  if (cause != MPI_SUCCESS) return cause;
  std::string detail = text_of(error_class);
  const std::string_view name = key;
  if (format && std::string_view(format) == "**io %s") {
    va_list arguments;
    va_start(arguments, format);
    detail = va_arg(arguments, const char*);
    va_end(arguments);
    if (detail == std::strerror(system_error)) error_class = class_of_system_error(system_error);
  } else if (!name.starts_with("**file")) {  // those say no more than their class does
    detail += fmt::format(", which ROMIO calls \"{}\"", name.substr(name.find_first_not_of('*')));
  }
  FileOperation::current().note_error(error_class, std::move(detail));
  return error_class;
}

// The file's error handler is called later, when ROMIO has returned and its lock is free.
int MPIR_Romio_return_error(MPI_File /*file*/, int code) { return code; }

}  // extern "C"
#pragma GCC visibility pop

}  // namespace sluice::mpi
