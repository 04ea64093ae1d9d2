! Built with -fdefault-integer-8. It gives MPI integers of four bytes, but mpif.h is compiled with it.
! With an argument, it also demands that no status is written.
program wide_integers
  implicit none
  include 'mpif.h'
  integer(4) :: error, total, echo
  call MPI_Init(error)
  total = 1
  call MPI_Allreduce(MPI_IN_PLACE, total, 1_4, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  if (total /= 2) error stop 'MPI_IN_PLACE was taken for data'
  call MPI_Sendrecv(total, 1_4, MPI_INTEGER, 0_4, 7_4, echo, 1_4, MPI_INTEGER, 0_4, 7_4, MPI_COMM_SELF, &
                    MPI_STATUS_IGNORE, error)
  if (command_argument_count() > 0 .and. any(MPI_STATUS_IGNORE /= 0)) error stop 'MPI_STATUS_IGNORE was written to'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
