! What cannot be made right is refused, and the data is left alone. What only looks like it works.
program refusals
#ifdef USE_MPI
  use mpi
  implicit none
  integer :: request
#else
  use mpi_f08
  implicit none
  type(MPI_Request) :: request
#endif
  type point
    integer :: x, y
  end type
  type(point), asynchronous :: points(16)
  integer, asynchronous :: halo(0:3, 0:3)
  integer, allocatable, asynchronous :: line(:), absent(:)
  integer :: error, i
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  points = [(point(-1, -2), i = 1, 16)]
  halo = 0

  call MPI_Irecv(points%y, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call refused('MPI_Irecv', 'rebuild')
  call MPI_Send_init(points%y, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call refused('MPI_Send_init', 'rebuild')
  call MPI_Iallreduce(halo, points%y, 16, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, request, error)
  call refused('MPI_Iallreduce', 'rebuild')
  call MPI_Irecv(halo(1, :), 5, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call refused('MPI_Irecv', 'outside the array section')
  if (any(points%x /= -1) .or. any(points%y /= -2) .or. any(halo /= 0)) error stop 'data has changed'

  ! A temporary is told by its lower bound of 0, so these must not be taken for one.
  allocate(line(0:15))
  call MPI_Irecv(halo, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call deliver()
  call MPI_Irecv(line, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call deliver()
  if (any([halo] /= line) .or. line(15) /= 16) error stop 'whole arrays'
  call into_assumed_size(line)
  call MPI_Igather(MPI_IN_PLACE, 0, MPI_INTEGER, absent, 0, MPI_INTEGER, 0, MPI_COMM_SELF, request, error)
  if (error /= MPI_SUCCESS) error stop 'an array that is not allocated'
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  deallocate(line)
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  subroutine refused(name, advice)
    character(*) :: name, advice
    character(MPI_MAX_ERROR_STRING) :: text
    integer :: length, ignored
    if (error == MPI_SUCCESS) error stop name // ' was not refused'
    call MPI_Error_string(error, text, length, ignored)
    if (index(text, name // ':') == 0 .or. index(text, advice) == 0) error stop text
  end subroutine

  subroutine deliver()
    if (error /= MPI_SUCCESS) error stop 'a sound receive was refused'
    call MPI_Send([(i, i = 1, 16)], 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  end subroutine

  subroutine into_assumed_size(array)
    integer, asynchronous :: array(0:1, 0:*)
    call MPI_Irecv(array, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
    call deliver()
  end subroutine
end program
