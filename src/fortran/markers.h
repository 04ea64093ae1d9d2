// Fortran's MPI_IN_PLACE, MPI_STATUS_IGNORE and the like are variables, known by their addresses.
// These functions give C's marker for one of them, and any other address as it is.
#pragma once

#include <mpi.h>

namespace sluice::fortran {

void* c_buffer(void* address);
MPI_Status* c_status(MPI_Status* address);
int* c_weights(int* address);

}  // namespace sluice::fortran
