! No interface takes a buffer of this type. The other calls in the file must keep theirs.
module shots
  use INTERFACE
  type shot
    integer :: number
  contains
    procedure, nopass :: fire
  end type
contains
  subroutine fire
  end subroutine
end module

program bound_procedures
  use shots
  type(shot), allocatable :: sent(:)
  type(shot) :: got
  integer :: rows(2, 2), pair(2), error
  REQUEST :: request
  call MPI_Init(error)
  sent = [shot(7)]
  call MPI_Irecv(got, 1, MPI_INTEGER, 0, 0, &
                 MPI_COMM_SELF, ENDING)
  associate (same => sent)
    call MPI_Send(same, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  end associate
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (got%number /= 7) error stop 'the message is lost'
  rows = reshape([1, 2, 3, 4], [2, 2])
  associate (row => rows(1, :))
    call MPI_Allreduce(row, pair, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end associate
  if (any(pair /= [1, 3])) error stop 'other elements were sent'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
