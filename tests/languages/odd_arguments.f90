! Arguments of which gfortran 12 makes unusual descriptors. The command line chooses one.
module odd
  use mpi_f08
  implicit none
  type point
    integer :: x, y
  end type
  integer, target :: rows(2, 4) = reshape([-1, 1, -2, 2, -3, 3, -4, 4], [2, 4])
  integer, pointer :: view(:)
  type(MPI_Request) :: request
contains
  function row_below_zero() result(row)
    integer, pointer :: row(:)
    row(-4:) => rows(2, :)
  end function

  function allocated_row() result(row)
    integer, allocatable :: row(:)
    row = rows(2, :)
  end function

  function long_row() result(row)
    integer, allocatable :: row(:)
    allocate (row(16), source=1)
  end function

  subroutine send_part_of_view()
    call MPI_Issend(view(2:), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
  end subroutine
end module

program odd_arguments
  use odd
  implicit none
  type(point), target :: points(0:4)
  integer :: got(4), error, i
  integer(MPI_ADDRESS_KIND) :: address
  character(32) :: which
  call MPI_Init()
  points = [(point(-i, i), i = 0, 4)]
  view => points(:)%y
  call get_command_argument(1, which)
  select case (which)
  case ('row_below_zero')
    call MPI_Issend(row_below_zero(), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
  case ('allocated_row')
    call MPI_Issend(allocated_row(), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
  case ('long_row')
    call MPI_Issend(long_row(), 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
  case ('part_of_view')
    call send_part_of_view()
  case ('address_of_component')
    call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
    call MPI_Get_address(points%y, address, error)
    if (error == MPI_SUCCESS) error stop 'that was the address of a temporary'
    call MPI_Get_address(points, address, error)
    if (error /= MPI_SUCCESS .or. address /= loc(points)) error stop 'a whole array'
    call MPI_Get_address(rows(2, :), address, error)
    if (error /= MPI_SUCCESS .or. address /= loc(rows(2, 1))) error stop 'a row'
    call MPI_Issend(rows(2, :), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
  end select
  call MPI_Recv(got, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  if (any(got /= [1, 2, 3, 4])) error stop 'other elements were sent'
  call MPI_Finalize()
  print *, 'all is well'
end program
