! Fortran counts requests from 1, and "none" is MPI_UNDEFINED.
program indices
#if defined USE_MPI_F08
  use mpi_f08
  type(MPI_Request) :: requests(4)
#elif defined USE_MPI
  use mpi
  integer :: requests(4)
#else
  include 'mpif.h'
  integer :: requests(4)
#endif
  integer :: which, found, list(4), error
  logical :: done
  call MPI_Init(error)
  call post()
  call MPI_Waitany(4, requests, which, MPI_STATUS_IGNORE, error)
  if (which /= 3) error stop 'MPI_Waitany'
  call post()
  call MPI_Testany(4, requests, which, done, MPI_STATUS_IGNORE, error)
  if (which /= 3 .or. .not. done) error stop 'MPI_Testany'
  call post()
  call MPI_Waitsome(4, requests, found, list, MPI_STATUSES_IGNORE, error)
  if (found /= 1 .or. list(1) /= 3) error stop 'MPI_Waitsome'
  call post()
  call MPI_Testsome(4, requests, found, list, MPI_STATUSES_IGNORE, error)
  if (found /= 1 .or. list(1) /= 3) error stop 'MPI_Testsome'
  call MPI_Waitany(4, requests, which, MPI_STATUS_IGNORE, error)
  if (which /= MPI_UNDEFINED) error stop 'MPI_Waitany of nothing'
  call MPI_Testany(4, requests, which, done, MPI_STATUS_IGNORE, error)
  if (which /= MPI_UNDEFINED .or. .not. done) error stop 'MPI_Testany of nothing'
  call MPI_Waitsome(4, requests, found, list, MPI_STATUSES_IGNORE, error)
  if (found /= MPI_UNDEFINED) error stop 'MPI_Waitsome of nothing'
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  subroutine post()
    requests = MPI_REQUEST_NULL
    call MPI_Irecv(found, 1, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_WORLD, requests(3), error)
  end subroutine
end program
