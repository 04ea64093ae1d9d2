! Calls on a section of a pointer to a component that mpifort leaves as they are. Each is made
! after a twin that differs only in the obstacle, and that is mended.
module unedited
  type shot
    integer, pointer :: p(:)
  end type
  integer, pointer :: p(:)
  integer :: got(2) = 0, error
contains
  subroutine expect(what)
    character(*) :: what
    if (any(got /= [2, 3])) error stop what
    got = 0
  end subroutine

  subroutine renamed
    use mpi_f08, only: MPI_Reduce_local, add_up => MPI_Reduce_local, MPI_INTEGER, MPI_SUM
    call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM)
    call expect('the twin')
    call add_up(p(2:), got, 2, MPI_INTEGER, MPI_SUM)
    call expect('other elements were sent')
  end subroutine

  subroutine receive(request, what)
    use mpi
    integer :: request
    character(*) :: what
    call MPI_Recv(got, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    call expect(what)
  end subroutine

  subroutine wrong_type
    use mpi
    integer :: request
    integer(8) :: wide_error
    call MPI_Isend(p(2:), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
    call receive(request, 'the twin')
    call MPI_Isend(p(2:), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, wide_error)
    call receive(request, 'other elements were sent')
  end subroutine

  subroutine wrong_rank
    use mpi
    integer :: request, errors(1)
    call MPI_Isend(p(2:), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, errors(1))
    call receive(request, 'the twin')
    call MPI_Isend(p(2:), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, errors)
    call receive(request, 'other elements were sent')
  end subroutine

  subroutine string_in_subscripts(name)
    use mpi
    character(*) :: name
    character :: letter = 't'
    type(shot) :: shots(2)
    shots = shot(p)
    call MPI_Reduce_local(shots(index(name, letter))%p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect('the twin')
    call MPI_Reduce_local(shots(index(name, 't'))%p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect('other elements were sent')
  end subroutine
end module

program unedited_calls
  use mpi
  use unedited
  type point
    integer :: x, y
  end type
  type(point), target :: points(3) = [point(1, -1), point(2, -2), point(3, -3)]
  character(32) :: name
  call get_command_argument(1, name)
  call MPI_Init(error)
  p => points%x
  select case (name)
  case ('renamed')
    call renamed
  case ('wrong_type')
    call wrong_type
  case ('wrong_rank')
    call wrong_rank
  case ('string_in_subscripts')
    call string_in_subscripts(name)
  case default
    error stop 'no such case'
  end select
  call MPI_Finalize(error)
  print *, 'all is well'
end program
