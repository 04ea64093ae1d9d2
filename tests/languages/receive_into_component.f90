! The compiler copies a component in line, and on the stack, so only mpifort can see that.
program receive_into_component
  include 'mpif.h'
  type point
    integer :: x, y
  end type
  type(point) :: points(4) = point(0, 0)
  integer :: request, error
  call MPI_Init(error)
  call MPI_Irecv(points%x, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call MPI_Send([1, 2, 3, 4], 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (any(points%x /= [1, 2, 3, 4])) error stop 'the message is lost'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
