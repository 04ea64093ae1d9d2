! gfortran 12 begins view(2:) at the wrong place, but only while the pointer is to a component.
module views
#if defined(USE_MPI_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#else
  include 'mpif.h'
#endif
  integer, pointer :: view(:), other(:), plane(:, :)
  type holder
    integer, pointer :: view(:)
  end type
  type(holder), allocatable :: holders(:)
  integer :: got(2), error
contains
  subroutine reduce_part
    got = 0
    call MPI_Allreduce(view(2:), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end subroutine

  subroutine reduce_start
    call MPI_Allreduce(view(:2), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end subroutine

  subroutine reduce_into_other(first)
    call MPI_Allreduce(view(int(first):), other, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end subroutine

  subroutine reduce_held(which)
    integer :: which
    call MPI_Allreduce(holders(which)%view(2:), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end subroutine

  subroutine reduce_backwards(row)
#ifdef USE_MPI_F08
    call MPI_Allreduce(recvbuf=plane(int(row), 3:2:-1), sendbuf=got, count=2, datatype=MPI_INTEGER, &
                       op=MPI_SUM, comm=MPI_COMM_SELF)
#else
    call MPI_Allreduce(got, plane(int(row), 3:2:-1), 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
#endif
  end subroutine
end module

program pointer_sections
  use views
  type point
    integer :: x, y
  end type
  type(point), target :: points(3) = [point(1, -1), point(2, -2), point(3, -3)]
  type(point), target :: grid(2, 3) = point(0, 0)
  integer, target :: rows(2, 3) = reshape([1, -1, 2, -2, 3, -3], [2, 3])
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  view => rows(1, :)
  call reduce_part
  if (error /= MPI_SUCCESS .or. any(got /= [2, 3])) error stop 'a pointer to a row'
  view => points%x
  call reduce_part
  if (error /= MPI_SUCCESS .or. any(got /= [2, 3])) error stop 'other elements were sent'
  call reduce_start
  if (error /= MPI_SUCCESS .or. any(got /= [1, 2])) error stop 'a section from the first element'
  holders = [holder(view)]
  call reduce_held(1)
  if (any(got /= [2, 3])) error stop 'a pointer in an array'
  other => points%y
  do i = 1, 2
    call reduce_into_other(real(i))
    if (error /= MPI_SUCCESS .or. any(points%y /= [i, i + 1, -3])) error stop 'a start that varies'
  end do
  plane => grid%y
  call reduce_backwards(2.)
  if (any(grid(2, :)%y /= [0, 3, 2]) .or. sum(grid%x + grid%y) /= 5) error stop 'two dimensions'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
