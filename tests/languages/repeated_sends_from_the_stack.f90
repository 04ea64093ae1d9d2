! Each column of a local array is sent many times, as to many ranks. A copy for each would be 300 MB.
program repeated_sends_from_the_stack
  use mpi
  integer :: error
  call MPI_Init(error)
  call send_columns
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  recursive subroutine send_columns
    integer, parameter :: length = 6100, width = 64, rounds = 100
    real(8) :: columns(length, width), got(length)
    integer :: requests(width, rounds), status(MPI_STATUS_SIZE), before, column, round
    logical :: was_cancelled
    columns = spread([(column, column = 1, width)], 1, length)
    before = heap_megabytes()
    do round = 1, rounds
      do column = 1, width
        call MPI_Issend(columns(1, column), length, MPI_REAL8, 0, round, MPI_COMM_SELF, requests(column, round), error)
      end do
    end do
    if (heap_megabytes() - before > 100) error stop 'the requests do not share their copies'
    do round = 1, rounds
      do column = 1, width
        if (mod(round, 2) == 1) then
          call MPI_Cancel(requests(column, round), error)
        else
          call MPI_Recv(got, length, MPI_REAL8, 0, round, MPI_COMM_SELF, status, error)
          if (any(got /= column)) error stop 'other values were sent'
        end if
        call MPI_Wait(requests(column, round), status, error)
        call MPI_Test_cancelled(status, was_cancelled, error)
        if (was_cancelled .neqv. mod(round, 2) == 1) error stop 'a cancel'
      end do
    end do
  end subroutine

  ! The resident size would not do, since a sanitizer keeps what has been freed.
  integer function heap_megabytes()
    use iso_c_binding
    type, bind(c) :: heap_use
      integer(c_size_t) :: before(7), in_use, after(2)
    end type
    interface
      type(heap_use) function mallinfo2() bind(c)
        import
      end function
    end interface
    type(heap_use) :: heap
    heap = mallinfo2()
    heap_megabytes = int(heap%in_use / 1000000)
  end function
end program
