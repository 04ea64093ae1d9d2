! Each buffer is a copy on the stack, which the next call overwrites before Sluice sends it.
program sends_from_the_stack
  include 'mpif.h'
  type point
    integer :: x, y(15)
  end type
  type(point), parameter :: origin = point(7, 7)
  type(point) :: points(16)
  integer :: requests(4, 8), got(16), error, backwards, i
  call MPI_Init(error)
  call MPI_Type_vector(16, 1, -1, MPI_INTEGER, backwards, error)
  call MPI_Type_commit(backwards, error)
  do i = 1, 8
    points%x = i
    call MPI_Issend(points%x, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1, i), error)
    call post(points%x + 1, requests(2, i))
    call post_backwards(points%x + [(k, k = 1, 16)], requests(3, i))
    call MPI_Issend(origin, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(4, i), error)
  end do
  do i = 1, 8
    call expect([(i, k = 1, 16)])
    call expect([(i + 1, k = 1, 16)])
    call expect([(i + k, k = 16, 1, -1)])
    call expect([(7, k = 1, 16)])
  end do
  call MPI_Waitall(size(requests), requests, MPI_STATUSES_IGNORE, error)
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  subroutine post(numbers, request)
    integer :: numbers(16), request
    call MPI_Issend(numbers, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  end subroutine

  subroutine post_backwards(numbers, request)
    integer :: numbers(16), request
    call MPI_Issend(numbers(16), 1, backwards, 0, 0, MPI_COMM_SELF, request, error)
  end subroutine

  subroutine expect(numbers)
    integer :: numbers(16)
    call MPI_Recv(got, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    if (any(got /= numbers)) error stop 'other values were sent'
  end subroutine
end program
