! gfortran 12 copies the wrong elements of a pointer to a component, for any implicit interface.
module views
  use mpi
  type point
    integer :: x, y
  end type
  integer, pointer :: view(:)
contains
  subroutine send_view()
    integer :: got(4), error
    call MPI_Allreduce(view, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 3, 4])) error stop 'other elements were sent'
  end subroutine
end module

program send_from_view
  use views
  type(point), target :: points(4) = [(point(-i, i), i = 1, 4)]
  call MPI_Init(ierror)
  view => points%y
  call send_view()
  call MPI_Finalize(ierror)
  print *, 'all is well'
end program
