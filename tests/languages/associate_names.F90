! Without an interface, gfortran 12 passes an associate name as if it were contiguous.
program associate_names
  include 'mpif.h'
  integer :: rows(4, 4), got(4), error, i
  integer, allocatable :: line(:)
  integer(MPI_ADDRESS_KIND) :: address
  call MPI_Init(error)
  rows = reshape([(i, i = 1, 16)], shape(rows))
  line = rows(:, 3)
  associate (line => rows(1, :), column => rows(:, 2), one => rows(1, 2:2))
#ifdef STRIDED
    call MPI_Allreduce(line, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
#elif defined(PAIR)
    call MPI_Allreduce(line, got, 1, MPI_2INTEGER, MPI_MAXLOC, MPI_COMM_SELF, error)
#elif defined(VARIABLE_STRIDE)
    associate (part => rows(1, ::line(1)))
      call MPI_Allreduce(part, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
      if (any(got /= part)) error stop 'other elements were sent'
    end associate
#elif defined(PARTITIONS)
    call MPI_Psend_init(line, 4, 1_MPI_COUNT_KIND, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_INFO_NULL, i, error)
#elif defined(WINDOW)
    call MPI_Win_create(line, 16_MPI_ADDRESS_KIND, 1, MPI_INFO_NULL, MPI_COMM_SELF, i, error)
#elif defined(CALLS)
    associate (line => rows(1, irand():irand()))
      call MPI_Bcast(line, size(line), MPI_INTEGER, 0, MPI_COMM_SELF, error)
    end associate
#endif
    call MPI_Get_address(line, address, error)
    call MPI_Allreduce(one, got, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    call MPI_Allreduce(column, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= column)) error stop 'other elements were sent'
    block
      integer, allocatable :: line(:)
      call fill(line)
      call MPI_Bcast(line, 4, MPI_INTEGER, 0, MPI_COMM_SELF, error)
    end block
  end associate
  call MPI_Bcast(line, 4, MPI_INTEGER, 0, MPI_COMM_SELF, error)
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  subroutine fill(array)
    integer, allocatable :: array(:)
    array = got
  end subroutine
end program
