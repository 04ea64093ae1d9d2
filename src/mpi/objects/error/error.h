// Errors on their way to an error handler, and the codes that the program sees.
#pragma once

#include <fmt/core.h>
#include <mpi.h>

#include <span>
#include <stdexcept>
#include <string>

namespace sluice::mpi {

struct Error : std::runtime_error {
  Error(int class_or_code, const std::string& detail)
      : std::runtime_error(detail), error_class(class_or_code) {}
  int error_class;  // or the code that one of the program's callbacks returned
};

inline bool is_lack_of_memory(const std::exception& thrown) {
  const auto* const error = dynamic_cast<const Error*>(&thrown);
  return error ? error->error_class == MPI_ERR_NO_MEM
               : dynamic_cast<const std::bad_alloc*>(&thrown) != nullptr;
}

// The job has failed. It carries no text, since it may be thrown under the runtime's lock.
struct JobFailed : std::exception {};

// An inner PMPI_ call has been through the error handler already.
struct AlreadyRaised : std::exception {
  explicit AlreadyRaised(int error_code) : code(error_code) {}
  int code;
};

[[noreturn, gnu::cold]] void throw_error(int error_class, fmt::string_view format,
                                         fmt::format_args arguments);

// The detail completes "MPI_Send: ...".
template <class... Arguments>
[[noreturn, gnu::cold, gnu::noinline]] void fail(int error_class,
                                                 fmt::format_string<Arguments...> detail,
                                                 Arguments... arguments) {
#if FMT_VERSION >= 100000
  throw_error(error_class, detail.get(), fmt::make_format_args(arguments...));
#else
  throw_error(error_class, detail, fmt::make_format_args(arguments...));
#endif
}

[[noreturn, gnu::cold]] void fail_job();

inline void pass_on(int code_of_inner_call) {
  if (code_of_inner_call != MPI_SUCCESS) throw AlreadyRaised(code_of_inner_call);
}

// What a pointer argument points to.
template <class T>
T& required(T* argument, const char* what) {
  if (!argument) [[unlikely]] {
    fail(MPI_ERR_ARG, "the {} argument is a null pointer", what);
  }
  return *argument;
}

inline void check_count(MPI_Count count) {
  if (count < 0) [[unlikely]] {
    fail(MPI_ERR_COUNT, "count {} is negative", count);
  }
}

// The count of `times` blocks of `count` items.
inline MPI_Count total_count(MPI_Count count, MPI_Count times) {
  check_count(count);
  MPI_Count total = 0;
  if (__builtin_mul_overflow(count, times, &total)) [[unlikely]] {
    fail(MPI_ERR_COUNT, "{} times {} is too large a count", times, count);
  }
  return total;
}

// An array argument, which may be null if it is empty.
template <class T>
std::span<T> required_array(T* first, MPI_Count count, const char* what) {
  if (count < 0) fail(MPI_ERR_ARG, "the length of {} is {}", what, count);
  if (count > 0) required(first, what);
  return {first, static_cast<std::size_t>(count)};
}

}  // namespace sluice::mpi
