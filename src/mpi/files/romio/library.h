// ROMIO, the MPI-IO of MPICH. It is a library beside this one, so that a program which uses no
// files never loads it, and a build without it still works.
#pragma once

#include <mpi.h>

namespace sluice::mpi {

// Fails with MPI_ERR_UNSUPPORTED_OPERATION if there is no such library.
void* find_in_romio(const char* name);

// Adds to the shared file pointer, and gives its old value. Returns ROMIO's code. Call it only
// within FileOperation::run().
int advance_shared_pointer(MPI_File file, MPI_Offset units, MPI_Offset* before);

}  // namespace sluice::mpi

// ROMIO's own MPI_name. Call it only within FileOperation::run().
#define SLUICE_ROMIO(name)                                                    \
  ([] {                                                                       \
    static void* const address = ::sluice::mpi::find_in_romio("PMPI_" #name); \
    return reinterpret_cast<decltype(&PMPI_##name)>(address);                 \
  }())
