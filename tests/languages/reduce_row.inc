call MPI_Allreduce(row, got, n, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
if (any(got /= row)) error stop 'a call in an included file'
