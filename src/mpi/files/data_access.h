// What a language's layer needs of the calls that read and write files.
#pragma once

#include <mpi.h>

#include "base/function_ref.h"

namespace sluice::mpi {

// Runs checks of that function's arguments, before it is called. If they fail, it must not be: this
// then fails in its place, on all ranks if it is collective. Returns the error code.
int check_before_access(const char* pmpi_name, MPI_File handle, FunctionRef<void()> checks);

}  // namespace sluice::mpi
