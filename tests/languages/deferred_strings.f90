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
  call receive_row
  print *, 'all is well'
contains
  subroutine check(names)
    character(2) :: names(2)
    if (any(names /= ['bb', 'dd'])) error stop 'other elements were passed'
  end subroutine
end program

subroutine receive_row
  include 'mpif.h'
  integer :: rows(2, 4), request
  rows = 0
  call MPI_Init(ierror)
  call MPI_Irecv(rows(1, :), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
  call MPI_Send([1, 2, 3, 4], 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
  call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
  if (any(rows(1, :) /= [1, 2, 3, 4])) error stop 'the message is lost'
  call MPI_Finalize(ierror)
end subroutine
