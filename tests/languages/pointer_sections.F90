! gfortran 12 begins view(2:) at the wrong place, but only while the pointer is to a component.
module views
#if defined(USE_MPI_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#else
  include 'mpif.h'
#endif
  integer, pointer :: view(:)
  integer :: got(2), error
contains
  subroutine reduce_part
    got = 0
    call MPI_Allreduce(view(2:), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end subroutine

  subroutine reduce_start
    call MPI_Allreduce(view(:2), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end subroutine
end module

program pointer_sections
  use views
  type point
    integer :: x, y
  end type
  type(point), target :: points(3) = [point(1, -1), point(2, -2), point(3, -3)]
  integer, target :: rows(2, 3) = reshape([1, -1, 2, -2, 3, -3], [2, 3])
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  view => rows(1, :)
  call reduce_part
  if (error /= MPI_SUCCESS .or. any(got /= [2, 3])) error stop 'a pointer to a row'
  view => points%x
  call reduce_part
  if (error == MPI_SUCCESS .or. any(got /= 0)) error stop 'other elements were sent'
  call reduce_start
  if (error /= MPI_SUCCESS .or. any(got /= [1, 2])) error stop 'a section from the first element'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
