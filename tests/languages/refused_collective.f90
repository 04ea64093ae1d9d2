! Rank 1's first broadcast is refused. Its next must not get the data that was sent for that one.
program refused_collective
  use mpi_f08
  implicit none
  type point
    integer :: x, y
  end type
  type(point), asynchronous :: points(4)
  integer, asynchronous :: rows(2, 4), line(5)
  type(MPI_Request) :: request
  integer :: rank, error
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  line = -1
  if (rank == 0) then
    call MPI_Ibcast(line, 4, MPI_INTEGER, 0, MPI_COMM_WORLD, request, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
  else
    call MPI_Ibcast(points%x, 4, MPI_INTEGER, 0, MPI_COMM_WORLD, request, error)
    if (error == MPI_SUCCESS) error stop 'a temporary was not refused'
  end if
  line = merge(7, 0, rank == 0)
  call MPI_Bcast(line, 4, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  if (any(line(:4) /= 7)) error stop 'the data of the refused MPI_Ibcast arrived'

  if (rank == 0) then
    call MPI_Bcast(line, 5, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  else
    call MPI_Bcast(rows(1, :), 5, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
    if (error == MPI_SUCCESS) error stop 'an overrun was not refused'
  end if
  line = merge(8, 0, rank == 0)
  call MPI_Ibcast(line, 5, MPI_INTEGER, 0, MPI_COMM_WORLD, request, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  if (any(line /= 8)) error stop 'the data of the refused MPI_Bcast arrived'
  call MPI_Finalize()
  print *, 'all is well'
end program
