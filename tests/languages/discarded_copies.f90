! Under mpif.h the compiler passes a copy of a section, and frees it when the call returns.
program discarded_copies
  include 'mpif.h'
  integer :: cube(4, 4, 4), face(16), request, error, length, i
  character(MPI_MAX_ERROR_STRING) :: text
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  cube = 0
  face = [(i, i = 1, 16)]

  call MPI_Recv_init(cube(2, :, :), 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call MPI_Start(request, error)
  if (error == MPI_SUCCESS) error stop 'a receive into freed memory has started'
  call MPI_Error_string(error, text, length, error)
  if (index(text, 'MPI_Recv_init') == 0) error stop text
  call MPI_Request_free(request, error)

  ! These requests never touch the copy.
  call MPI_Irecv(cube(2, :, :), 0, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call MPI_Send(face, 0, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call MPI_Recv_init(cube(2, :, :), 16, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_SELF, request, error)
  call MPI_Start(request, error)
  if (error /= MPI_SUCCESS) error stop 'a receive from nobody was refused'
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call MPI_Request_free(request, error)

  ! These requests are done with the copy in time.
  call MPI_Irecv(cube(2, :, :), 16, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_SELF, request, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call receive_and_post_another(cube(2, :, :))
  call MPI_Send(-face, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (any([cube(2, :, :)] /= face)) error stop 'a message is lost'
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  ! The second request gets the handle of the first.
  subroutine receive_and_post_another(copy)
    integer :: copy(16)
    integer, save :: other(16)
    call MPI_Irecv(copy, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
    call MPI_Send(face, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    call MPI_Irecv(other, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  end subroutine
end program
