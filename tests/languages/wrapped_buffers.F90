! Calls of MPI that get wrong elements from gfortran 12, unless mpifort wraps their buffers.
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
    call MPI_Allreduce([0, 0, 0], points(dimensions():), 3, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF)
    if (any(samples%z /= [3, 0, 9]) .or. any(samples%x /= [1, 0, 7])) error stop 'a receive into a section'
    call MPI_Allreduce(points(3:1:-2), got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF)
    if (any(got /= [7, 8, 9, 1])) error stop 'a section with strides'
    call MPI_Allreduce(points%y, got, 3, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF)
    if (any(got(:3) /= [2, 0, 8])) error stop 'a component'
  end subroutine

  subroutine unlimited_dummy(anything)
    class(*), pointer :: anything(:)
    call MPI_Allreduce(anything, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF)
    if (any(got /= [1, 2, 3, 4])) error stop 'each element was taken for 8 bytes'
  end subroutine

  subroutine unlimited_strings()
    character(3), target :: names(3) = ['abc', 'def', 'ghi']
    class(*), pointer :: anything(:)
    character(6) :: text
    anything => names
    call MPI_Allgather(anything(2:), 6, MPI_CHARACTER, text, 6, MPI_CHARACTER, MPI_COMM_SELF)
    if (text /= 'defghi') error stop 'the strings began at the wrong place'
    call MPI_Allgather(anything(3:1:-2), 6, MPI_CHARACTER, text, 6, MPI_CHARACTER, MPI_COMM_SELF)
    if (text /= 'ghiabc') error stop 'strings with strides'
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

  ! The result keeps the size of the declared type in its descriptor.
  function selected()
    type(sample), pointer :: selected(:)
    class(point), pointer :: points(:)
    points => samples
    select type (points)
    type is (sample)
      selected => points
    end select
  end function

  function allocated_places()
    type(point), allocatable :: allocated_places(:)
    allocated_places = [point(1, 2), point(3, 4)]
  end function

  subroutine other_results()
    call MPI_Allreduce(selected(), got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 3, 4])) error stop 'a pointer to a selected type'
    got = 0
    call MPI_Allreduce(allocated_places(), got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 3, 4])) error stop 'a result that is freed'
  end subroutine

  subroutine within_a_halo(last)
    type holder
      integer, pointer :: xs(:)
    end type
    type(holder), allocatable :: holders(:)
    integer :: last
    allocate (holders(last), source=holder(xs))
    call MPI_Allreduce(holders(last)%xs(last:), got(3), 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    call MPI_Allreduce(xs(1:), got, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    call MPI_Allreduce(xs(0:0), got(2), 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [7, 4, 7, 0])) error stop 'the section began at the wrong place'
  end subroutine

  subroutine nested_subscripts(order)
    type holder
      integer, pointer :: xs(:)
    end type
    type(holder), allocatable :: holders(:)
    integer :: order(1)
    allocate (holders(1), source=holder(xs))
    call MPI_Allreduce(holders(order(1))%xs(2:), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [4, 7, 0, 0])) error stop 'the section began at the wrong place'
  end subroutine

  subroutine neighbours(pairs)
    type(point), pointer :: pairs(:)
    integer :: n, copy
    n = 4
    call MPI_Allreduce(n, copy, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error); call MPI_Allreduce(pairs, got, copy, &
      MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 4, 5])) error stop 'a call beside another'
    call MPI_Allreduce(pairs(n - 1:), pairs(n - 3:), 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(samples%x /= [7, 4, 7]) .or. any(samples%z /= [3, 6, 9])) error stop 'two such buffers'
  end subroutine

#if !defined(USE_MPI_F08)
  subroutine bound_procedures(stations)
    type(station), pointer, intent(in) :: stations(:)
    integer :: request
    call MPI_Allreduce(stations, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= [1, 2, 4, 5])) error stop 'other components were sent too'
    call MPI_Allreduce([7, 8], stations(dimensions():), 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(shots%z /= [3, 6]) .or. any(shots%place%x /= [1, 7])) error stop 'a receive into a section'
    call MPI_Iallreduce(stations(2:), got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, request, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    if (any(got(:2) /= [7, 8])) error stop 'a nonblocking call'
  end subroutine
#endif
end module

program wrapped_buffers
  use surveys
  implicit none
  class(point), pointer :: points(:)
  type(station), pointer :: stations(:)
  type(point), pointer :: pairs(:)
  class(*), pointer :: anything(:)
  integer, target :: numbers(5) = [1, 2, 3, 4, 5]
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
    anything => numbers(:4)
    call unlimited_dummy(anything)
    call polymorphic_dummy(points)
  case ('unlimited_strings')
    call unlimited_strings()
  case ('polymorphic_within_a_call')
    call polymorphic_within_a_call()
#else
  case ('bound_procedures')
    call bound_procedures(stations)
#endif
  case ('function_result')
    call function_result()
    call other_results()
  case ('within_a_halo')
    xs(-1:) => samples%x
    call within_a_halo(1)
  case ('nested_subscripts')
    call nested_subscripts([1])
  case ('neighbours')
    pairs => places()
    call neighbours(pairs)
  case default
    error stop 'no such case'
  end select
  call MPI_Finalize(error)
  print *, 'all is well'
end program
