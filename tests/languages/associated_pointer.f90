! gfortran 12 forgets the gaps of a pointer to a component when it gets an associate name, unless it
! has seen that pointer's assignment.
program associated_pointer
  use mpi_f08
  type point
    integer :: x, y
  end type
  type(point), target :: points(3) = [point(1, 2), point(3, 4), point(5, 6)]
  integer, pointer :: xs(:)
  call MPI_Init()
  xs => points%x
  call gather(xs)
  call MPI_Finalize()
  print *, 'all is well'
contains
  subroutine gather(view)
    integer, pointer, intent(in) :: view(:)
    integer :: got(3)
    associate (alias => view)
      call MPI_Allgather(alias, 3, MPI_INTEGER, got, 3, MPI_INTEGER, MPI_COMM_SELF)
    end associate
    if (any(got /= [1, 3, 5])) error stop 'other components were sent'
  end subroutine
end program
