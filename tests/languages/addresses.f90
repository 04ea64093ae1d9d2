! With implicit typing, a function that mpif.h does not declare returns 32 bits.
program addresses
  include 'mpif.h'
  integer(MPI_ADDRESS_KIND) :: base = 5000000000_8, step = 4
  call MPI_Init(ierror)
  if (MPI_Aint_add(base, step) /= base + step) error stop 'MPI_Aint_add'
  if (MPI_Aint_diff(base, step) /= base - step) error stop 'MPI_Aint_diff'
  call MPI_Finalize(ierror)
  print *, 'all is well'
end program
