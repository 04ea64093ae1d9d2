! gfortran 12 begins some sections of strings of deferred length at the array's first string.
#ifndef START
#define START 1
#endif
module names
  use INTERFACE
  character(:), allocatable :: global(:)
  integer :: start = START
contains
  subroutine send(dummy)
    type survey
      character(:), allocatable :: names(:)
    end type
    type(survey) :: shots
    character(:), allocatable :: dummy(:), local(:)
    character(:), pointer :: view(:)
    character(4) :: got
    integer :: error
    local = dummy
    shots%names = dummy
    allocate (view, source=dummy)
    call MPI_Allgather(SECTION, 4, MPI_CHARACTER, got, 4, MPI_CHARACTER, MPI_COMM_SELF, error)
    if (got /= EXPECTED) error stop 'other strings were sent'
  end subroutine
end module

program string_sections
  use names
  integer :: error
  call MPI_Init(error)
#ifdef LOWER_BOUND
  allocate (character(2) :: global(LOWER_BOUND:LOWER_BOUND + 2))
#endif
  global = ['aa', 'bb', 'cc']
  call send(global)
  call MPI_Finalize(error)
  print *, 'all is well'
end program
