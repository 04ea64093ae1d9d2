! A library for late_library_host.c. other_allocator.c must not be given its array.
program deep_library
  use mpi
  character, allocatable :: array(:)
  integer :: error
  allocate (array(77700))
  call MPI_Bcast(array, 0, MPI_CHARACTER, 0, MPI_COMM_SELF, error)
  deallocate (array)
  call MPI_Finalize(error)
  print *, 'all is well'
end program
