! No interface takes a buffer of this type.
module shots
  use mpi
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
  type(shot) :: sent(2) = [shot(7), shot(8)]
  integer :: got(2), error
  call MPI_Init(error)
  call MPI_Allreduce(BUFFER, got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  if (any(got /= [7, 8])) error stop 'other elements were sent'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
