! gfortran 12 copies this section rightly only in line, which our mpifort turns off.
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
