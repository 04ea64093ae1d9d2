// Handles as integers. Programs that were built against MPICH 4.2 or later call functions for
// these.
#include "mpi/entry.h"

namespace sluice::mpi {

// Every handle but a file's is an integer already.
extern "C" int sluice_same_handle(int handle) { return handle; }

#define SLUICE_CONVERSION(name)                                                            \
  extern "C" [[gnu::visibility("default"),                                                 \
               gnu::alias("sluice_same_handle")]] decltype(sluice_same_handle) MPI_##name, \
      PMPI_##name
#define SLUICE_CONVERSIONS(kind)   \
  SLUICE_CONVERSION(kind##_c2f);   \
  SLUICE_CONVERSION(kind##_f2c);   \
  SLUICE_CONVERSION(kind##_toint); \
  SLUICE_CONVERSION(kind##_fromint)
SLUICE_CONVERSIONS(Comm);
SLUICE_CONVERSIONS(Errhandler);
SLUICE_CONVERSIONS(Group);
SLUICE_CONVERSIONS(Info);
SLUICE_CONVERSIONS(Message);
SLUICE_CONVERSIONS(Op);
SLUICE_CONVERSIONS(Request);
SLUICE_CONVERSIONS(Session);
SLUICE_CONVERSIONS(Type);
SLUICE_CONVERSIONS(Win);

SLUICE_MPI(File_toint)(MPI_File handle) { return PMPI_File_c2f(handle); }

SLUICE_MPI_RETURNING(MPI_File, File_fromint)(int number) { return PMPI_File_f2c(number); }

}  // namespace sluice::mpi
