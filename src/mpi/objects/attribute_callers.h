// What the layers for other languages need to know about attributes.
#pragma once

#include <mpi.h>

namespace sluice::mpi {

// C keeps pointers in attributes, and Fortran integers of two widths. The numbers are MPICH's.
// NOLINTNEXTLINE(performance-enum-size): passed to and from MPICH's language layers
enum class ValueKind : int { kPointer = 0, kAddressInteger = 1, kInteger = 3 };

// Call a key's functions in the manner of the language that they are written in.
using CopyCaller = int(MPI_Copy_function* function, int owner, int key, void* state, ValueKind kind,
                       void* value, void** copy, int* keep);
using DeleteCaller = int(MPI_Delete_function* function, int owner, int key, ValueKind kind,
                         void* value, void* state);

}  // namespace sluice::mpi
