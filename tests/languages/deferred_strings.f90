! gfortran 12 copies this section rightly only in line, so our mpifort must not turn that off
! here, although it does in other files with nonblocking calls.
program deferred_strings
  implicit none
  type survey
    character(:), allocatable :: names(:)
  end type
  type(survey) :: shots
  shots%names = ['aa', 'bb', 'cc', 'dd']
  call check(shots%names(2:4:2))
  print *, 'all is well'
contains
  subroutine check(names)
    character(2) :: names(2)
    if (any(names /= ['bb', 'dd'])) error stop 'other elements were passed'
  end subroutine
end program

subroutine post(numbers, request)
  include 'mpif.h'
  integer :: numbers(4), request
  call MPI_Irecv(numbers, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
end subroutine
