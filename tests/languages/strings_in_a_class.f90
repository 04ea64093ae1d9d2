! gfortran 12 keeps the length of this%names for later calls, also in other procedures.
module surveys
  use mpi
  type survey
    character(:), allocatable :: names(:)
  end type
contains
  subroutine post(this, request)
    class(survey) :: this
    integer :: request, error
    call MPI_Irecv(this%names, 96, MPI_CHARACTER, 0, 0, MPI_COMM_SELF, request, error)
  end subroutine
end module

subroutine report(shots)
  use surveys
  type(survey) :: shots
  call show(shots%names)
end subroutine
