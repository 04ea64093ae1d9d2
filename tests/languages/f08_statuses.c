/* Looks from C at the statuses of use_mpi_f08.f90. */
#include <mpi.h>

/* The tag after a trip through every form of a status, or -1 for MPI_STATUS_IGNORE. */
int tag_in_c(MPI_F08_status* status) {
  MPI_Status in_c;
  MPI_F08_status copy;
  if (status == MPI_F08_STATUS_IGNORE) return -1;
  MPI_Status_f082c(status, &in_c);
  MPI_Status_c2f08(&in_c, &copy);
#ifdef SLUICE_MPI_H /* MPICH 4.0 declares these two but does not define them */
  MPI_Fint integers[MPI_F_STATUS_SIZE];
  MPI_Status_f082f(&copy, integers);
  copy.MPI_TAG = -2;
  MPI_Status_f2f08(integers, &copy);
#endif
  return copy.MPI_TAG;
}
