/* C's side of the attributes that use_mpi.f90 shares with it. */
#include <mpi.h>

MPI_Aint read_in_c(MPI_Fint comm, int key) {
  MPI_Aint* value;
  int found;
  MPI_Comm_get_attr(MPI_Comm_f2c(comm), key, &value, &found);
  return found ? *value : -1;
}

int make_key_in_c(void) {
  int key;
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, &key, 0);
  return key;
}

void set_in_c(MPI_Fint comm, int key) { MPI_Comm_set_attr(MPI_Comm_f2c(comm), key, (void*)4242); }
