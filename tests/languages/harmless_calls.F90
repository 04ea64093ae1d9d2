! Calls that are right, but look to mpifort much like those that it refuses.
module for_old_libraries
contains
  subroutine mpi_ibcast(numbers, total)
    integer :: numbers(2), total
    total = sum(numbers)
  end subroutine
end module

program harmless_calls
  use for_old_libraries
  use iso_c_binding
  include 'mpif.h'
  integer :: rows(4, 4), got(4), request, error, i, total
  character(5) :: word
  call MPI_Init(error)
  rows = reshape([(i, i = 1, 16)], shape(rows))
  i = 2
#if defined(OWN_PROCEDURES)
  call mpi_ibcast([i, i + 1], total)
  call mpi_iscan([i, total], total)
  if (total /= 7) error stop 'another procedure was called'
#elif defined(COMMAS)
  call MPI_Iallgather('a,b,c', i + 3, MPI_CHARACTER, word, i + 3, MPI_CHARACTER, MPI_COMM_SELF, request, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (word /= 'a,b,c') error stop 'another string was sent'
#elif defined(NULL_POINTER)
  call MPI_Isend(c_null_ptr, 0, MPI_BYTE, MPI_PROC_NULL, 0, MPI_COMM_SELF, request, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
#elif defined(ONE_ELEMENT)
  associate (none => rows(1, 2:1), one => rows(1, i:i), line => rows(2, :))
    call MPI_Allreduce(none, got, 0, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    call MPI_Allreduce(one, got(1), 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    call MPI_Allreduce(line, got(2), 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
  end associate
  if (any(got(:2) /= [5, 2])) error stop 'other elements were sent'
#elif defined(NAMED_CONSTANT)
  block
    type point
      integer :: x, y
    end type
    type(point), parameter :: origin = point(0, 0)
    call MPI_Isend(origin, 2, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_SELF, request, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  end block
#endif
  call MPI_Finalize(error)
  print *, 'all is well'
#ifdef OWN_PROCEDURES
contains
  subroutine mpi_iscan(numbers, total)
    integer :: numbers(2), total
    total = sum(numbers)
  end subroutine
#endif
end program
