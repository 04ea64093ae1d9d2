! Calls of MPI that get wrong elements from gfortran 12, although mpifort compiled them.
module surveys
#if defined(USE_MPI_F08)
  use mpi_f08
#else
  use mpi
#endif
  implicit none
  type point
    integer :: x, y
  end type
  type, extends(point) :: sample
    integer :: z
  end type
  type station
    integer :: x, y
  contains
    procedure, nopass :: dimensions
  end type
  type shot
    type(station) :: place
    integer :: z
  end type
  type(sample), target :: samples(3) = [sample(1, 2, 3), sample(4, 5, 6), sample(7, 8, 9)]
  type(shot), target :: shots(2) = [shot(station(1, 2), 3), shot(station(4, 5), 6)]
  integer, pointer :: xs(:)
  integer :: got(4) = 0, error
contains
  integer function dimensions()
    dimensions = 2
  end function

  integer function agreed_count(second)
    integer :: second, ignored(2), status
    call MPI_Allreduce(xs(second:), ignored, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, status)
    agreed_count = 2
  end function

  subroutine call_within_a_call(second)
    integer :: second
    call MPI_Allreduce(xs(second:), got, agreed_count(second), MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [4, 7, 0, 0])) error stop 'the section began at the wrong place'
  end subroutine

#if defined(USE_MPI_F08)
  subroutine polymorphic_dummy(points)
    class(point), pointer, intent(in) :: points(:)
    call MPI_Allreduce(points, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 3, 4])) error stop 'the elements lost their extensions'
  end subroutine

  integer function count_after_a_polymorphic_call()
    class(point), allocatable :: points(:)
    points = samples
    call MPI_Allreduce(points, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF)
    count_after_a_polymorphic_call = 3
  end function

  subroutine polymorphic_within_a_call()
    type(sample), pointer :: whole(:)
    whole => samples
    call MPI_Bcast(whole, count_after_a_polymorphic_call(), MPI_INTEGER, 0, MPI_COMM_SELF)
    if (any(got /= [1, 2, 3, 4])) error stop 'the inner call lost its extensions'
  end subroutine
#endif

  function places()
    type(point), pointer :: places(:)
    places => samples%point
  end function

  subroutine function_result()
    call MPI_Allreduce(places(), got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 4, 5])) error stop 'other components were sent too'
  end subroutine

#if !defined(USE_MPI_F08)
  subroutine bound_procedures(stations)
    type(station), pointer, intent(in) :: stations(:)
    call MPI_Allreduce(stations, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 4, 5])) error stop 'other components were sent too'
  end subroutine
#endif
end module

program unmended_pointers
  use surveys
  implicit none
  class(point), pointer :: points(:)
  type(station), pointer :: stations(:)
  character(32) :: which
  call MPI_Init(error)
  call get_command_argument(1, which)
  xs => samples%x
  points => samples
  stations => shots%place
  select case (which)
  case ('call_within_a_call')
    call call_within_a_call(2)
#if defined(USE_MPI_F08)
  case ('polymorphic_dummy')
    call polymorphic_dummy(points)
  case ('polymorphic_within_a_call')
    call polymorphic_within_a_call()
#else
  case ('bound_procedures')
    call bound_procedures(stations)
#endif
  case ('function_result')
    call function_result()
  case default
    error stop 'no such case'
  end select
  call MPI_Finalize(error)
  print *, 'all is well'
end program
