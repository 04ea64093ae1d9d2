! With an implicit interface the compiler passes a copy of the face, and frees it on return.
program receive_into_face
#ifdef USE_MPI
  use mpi
#else
  include 'mpif.h'
#endif
  integer :: cube(4, 4, 4), request, error, i
  call MPI_Init(error)
  cube = 0
#ifdef THROUGH_A_PROCEDURE
  call post(cube(2, :, :), request)
#else
  call MPI_Irecv(cube(2, :, :), 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
#endif
  call MPI_Send([(i, i = 1, 16)], 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (any([cube(2, :, :)] /= [(i, i = 1, 16)])) error stop 'the message is lost'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
