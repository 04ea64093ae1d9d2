! As scalar_expressions.F90, for expressions that are not sent as one value of a basic datatype.
program short_expressions
#if defined(USE_MPI_F08)
  use mpi_f08
  type(MPI_Request) :: requests(24)
  type(MPI_Datatype) :: own
#elif defined(USE_MPI)
  use mpi
  integer :: requests(24), own
#else
  include 'mpif.h'
  integer :: requests(24), own
#endif
  integer :: error, got, i
  character(len(PREFIX) + 1) :: word
  call MPI_Init(error)
  call MPI_Type_create_f90_integer(9, own, error)
  do i = 1, 8
    call MPI_Issend(i + 1, 4, MPI_BYTE, 0, 0, MPI_COMM_SELF, requests(i), error)
    call MPI_Issend(i + 2, 1, own, 0, 0, MPI_COMM_SELF, requests(8 + i), error)
    call MPI_Issend(PREFIX // achar(64 + i), len(word), MPI_CHARACTER, &
                    0, 0, MPI_COMM_SELF, requests(16 + i), error)
  end do
  do i = 1, 8
    call MPI_Recv(got, 4, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    if (got /= i + 1) error stop 'other bytes were sent'
    call MPI_Recv(got, 1, own, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    if (got /= i + 2) error stop 'another value was sent'
    call MPI_Recv(word, len(word), MPI_CHARACTER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    if (word /= PREFIX // achar(64 + i)) error stop 'another string was sent'
  end do
  call MPI_Waitall(24, requests, MPI_STATUSES_IGNORE, error)
  call MPI_Finalize(error)
  print *, 'all is well'
end program
