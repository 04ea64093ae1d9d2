! The compiler keeps each value on the stack only during the call, and Sluice sends it later.
program scalar_expressions
#if defined(USE_MPI_F08)
  use mpi_f08
  type(MPI_Request) :: requests(8)
#elif defined(USE_MPI)
  use mpi
  integer :: requests(8)
#else
  include 'mpif.h'
  integer :: requests(8)
#endif
  integer :: error, got, i, numbers(2) = [100, 200]
  call MPI_Init(error)
  do i = 1, 7
    call MPI_Issend(i + 1, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(i), error)
  end do
#ifdef USE_MPI_F08
  call MPI_Issend(numbers - 91, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(8), error)
#else
  call MPI_Issend(numbers(1) - 91, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(8), error)
#endif
  do i = 1, 8
    call MPI_Recv(got, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    if (got /= i + 1) error stop 'another value was sent'
  end do
  call MPI_Waitall(8, requests, MPI_STATUSES_IGNORE, error)
#ifdef PERSISTENT
  call MPI_Allreduce_init(i + 1, got, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, MPI_INFO_NULL, requests(1), error)
#endif
  call MPI_Finalize(error)
  print *, 'all is well'
end program
