! Prints the size of the job and the name of the MPI library that it runs on.
program which_library
#if defined(USE_MPI_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#else
  include 'mpif.h'
#endif
  character(len=MPI_MAX_LIBRARY_VERSION_STRING) :: version
  integer :: ranks, length, error

  call MPI_Init(error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call MPI_Get_library_version(version, length, error)
  print '(i0, " on ", a)', ranks, version(1:6)
  call MPI_Finalize(error)
end program
