! Prints the second row of a matrix, which MPICH's own Fortran library gets wrong.
program row
  use mpi_f08
  implicit none
  integer :: matrix(3, 4), copy(4), i

  call MPI_Init()
  matrix = reshape([(i, i = 1, 12)], [3, 4])
  call MPI_Allreduce(matrix(2, :), copy, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF)
  print '(*(i0, :, " "))', copy
  call MPI_Finalize()
end program
