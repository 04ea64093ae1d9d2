// Fortran's MPI_IN_PLACE, MPI_STATUS_IGNORE and the like are variables, known by their addresses.
// These functions give C's marker for one of them, and any other address as it is.
#pragma once

#include <mpi.h>

#include <cstdint>

namespace sluice::fortran {

void* c_buffer(void* address);
void* c_storage(void* address);
MPI_Status* c_status(MPI_Status* address);
int* c_weights(int* address);

// The reverse of c_storage(), for mpi_f08.
void* f08_storage(void* address);

// For a program, loaded at `base`, whose compiler adds no underscore to names. It fails if the file
// has been stripped of its symbols.
bool find_markers_without_underscores(const char* path, std::uintptr_t base);

}  // namespace sluice::fortran
