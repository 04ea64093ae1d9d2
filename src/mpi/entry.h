// How every MPI function is defined:
//
//   SLUICE_MPI(Barrier)(MPI_Comm comm) {
//     return enter(__func__, comm, [&](const char* name) { ... });
//   }
//
// The body reports errors with fail(), which unwinds to enter(). So an error handler never runs
// under a lock.
#pragma once

#include <type_traits>
#include <utility>

#include "mpi/objects/error/error.h"
#include "mpi/objects/process.h"

// Defines PMPI_name, and MPI_name as its alias, which a profiling tool may interpose.
#define SLUICE_MPI_RETURNING(Result, name)                                                        \
  extern "C"                                                                                      \
      [[gnu::visibility("default"), gnu::alias("PMPI_" #name)]] decltype(PMPI_##name) MPI_##name; \
  extern "C" [[gnu::visibility("default")]] Result PMPI_##name
#define SLUICE_MPI(name) SLUICE_MPI_RETURNING(int, name)
// The same for one of MPICH's extensions.
#define SLUICE_MPIX(name)                                                       \
  extern "C" [[gnu::visibility("default"),                                      \
               gnu::alias("PMPIX_" #name)]] decltype(PMPIX_##name) MPIX_##name; \
  extern "C" [[gnu::visibility("default")]] int PMPIX_##name

// Defines a function and its large-count form, name_c, from one text:
//
//   SLUICE_MPI_AND_C(Pack_size, (Count count, MPI_Datatype type, MPI_Comm comm, Count* size),
//   {...})
//
// Count and Displacement are int in the first, and MPI_Count and MPI_Aint in the second.
#define SLUICE_MPI_AND_C(name, parameters, ...) \
  namespace int_form {                          \
  SLUICE_MPI(name) parameters __VA_ARGS__       \
  }                                             \
  namespace large_count_form {                  \
  SLUICE_MPI(name##_c) parameters __VA_ARGS__   \
  }

namespace sluice::mpi {

namespace int_form {
using Count = int;
using Displacement = int;
}  // namespace int_form

namespace large_count_form {
using Count = MPI_Count;
using Displacement = MPI_Aint;
}  // namespace large_count_form

// Gives the program a size or a count, or MPI_UNDEFINED if its variable is too narrow for it.
template <class Count>
void store_or_undefined(Count& variable, std::uint64_t value) {
  variable = std::in_range<Count>(value) ? static_cast<Count>(value) : MPI_UNDEFINED;
}

// The error code for the exception being handled. The name is that of the MPI function. An
// exception of the program's own error handler is thrown on.
[[gnu::cold]] int code_of_current_exception(const char* name);

// Gives the exception being handled to comm's error handler, or the world's if comm is invalid.
// Returns the error code.
[[gnu::cold]] int raise_current_exception(const char* name, MPI_Comm comm);

// For the few functions that work before MPI_Init and after MPI_Finalize. The body may take the
// function's MPI_ name. It may change `comm`, once it knows whose handler is to hear of errors.
template <class Body>
[[gnu::always_inline]] inline int enter_any_time(const char* pmpi_name, const MPI_Comm& comm,
                                                 const Body& body) {
  const char* name = pmpi_name + 1;
  try {
    if constexpr (std::is_invocable_v<Body, const char*>) {
      body(name);
    } else {
      body();
    }
    return MPI_SUCCESS;
  } catch (const std::exception&) {
    return raise_current_exception(name, comm);
  }
}

template <class Body>
[[gnu::always_inline]] inline int enter(const char* pmpi_name, const MPI_Comm& comm,
                                        const Body& body) {
  if (!is_running()) [[unlikely]] {
    return enter_any_time(pmpi_name, MPI_COMM_WORLD, fail_not_running);
  }
  latest_call.store(pmpi_name + 1, std::memory_order_relaxed);
  return enter_any_time(pmpi_name, comm, body);
}

// For functions that have no communicator.
template <class Body>
int enter(const char* pmpi_name, const Body& body) {
  return enter(pmpi_name, MPI_COMM_WORLD, body);
}

}  // namespace sluice::mpi
