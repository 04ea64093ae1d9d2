! What is special to the mpi_f08 module: typed handles and statuses, optional error arguments, array
! sections, large counts, and its own markers such as MPI_IN_PLACE. Also the datatypes for kinds.
module cases
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  integer :: rank, ranks, left, right

  interface
    integer(c_int) function tag_in_c(status) bind(c)
      import
      type(MPI_Status) :: status
    end function
  end interface

contains

  subroutine check(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (holds) return
    print *, 'rank', rank, ': wrong ', what
    call MPI_Abort(MPI_COMM_WORLD, 1)
  end subroutine

  ! The rows are strided sections, and the last is wanted first, so a small pool must overflow.
  subroutine rows_in_reverse_order()
    integer, parameter :: rows = 40, samples = 1000
    real, asynchronous :: grid(rows, samples)
    real :: row(samples)
    type(MPI_Request) :: requests(rows)
    type(MPI_Status) :: status
    integer(MPI_COUNT_KIND) :: count
    integer :: i, tag
    do tag = 1, rows
      grid(tag, :) = [(rank + 10 * tag + 1000 * i, i = 1, samples)]
      call MPI_Isend(grid(tag, :), samples, MPI_REAL, right, tag, MPI_COMM_WORLD, requests(tag))
    end do
    do tag = rows, 1, -1
      count = samples
      call MPI_Recv(row, count, MPI_REAL, MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, status)
      call MPI_Get_count(status, MPI_REAL, count)
      call check(status%MPI_SOURCE == left .and. count == samples, 'status')
      call check(tag_in_c(status) == tag, 'status in C')
      call check(all(row == [(left + 10 * tag + 1000 * i, i = 1, samples)]), 'row')
    end do
    call MPI_Waitall(rows, requests, MPI_STATUSES_IGNORE)
    call check(tag_in_c(MPI_STATUS_IGNORE) == -1, 'MPI_STATUS_IGNORE in C')
  end subroutine

  subroutine add(from, to, count, datatype)
    type(c_ptr), value :: from, to
    integer :: count
    type(MPI_Datatype) :: datatype
    integer, pointer :: terms(:), sums(:)
    call check(datatype == MPI_INTEGER, 'datatype for the operation')
    call c_f_pointer(from, terms, [count])
    call c_f_pointer(to, sums, [count])
    sums = sums + terms
  end subroutine

  subroutine persistent_reduction_in_place()
    integer, asynchronous :: total(2)
    type(MPI_Op) :: op
    type(MPI_Request) :: request
    call MPI_Op_create(add, .true., op)
    call MPI_Allreduce_init(MPI_IN_PLACE, total, 2, MPI_INTEGER, op, MPI_COMM_WORLD, &
                            MPI_INFO_NULL, request)
    total = [1, 2]
    call MPI_Start(request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call check(all(total == [ranks, 2 * ranks]), 'sum')
    call MPI_Request_free(request)
    call MPI_Op_free(op)
  end subroutine

  ! Both kinds take 16 bytes on x86-64, in different formats.
  subroutine kinds()
    real(selected_real_kind(17)) :: extended
    complex(selected_real_kind(30)) :: quadruple
    type(MPI_Datatype) :: datatype
    extended = 1.5
    quadruple = (1.5, -2)
    call MPI_Type_create_f90_real(17, MPI_UNDEFINED, datatype)
    call MPI_Allreduce(MPI_IN_PLACE, extended, 1, datatype, MPI_SUM, MPI_COMM_WORLD)
    call MPI_Type_create_f90_complex(30, MPI_UNDEFINED, datatype)
    call MPI_Allreduce(MPI_IN_PLACE, quadruple, 1, datatype, MPI_SUM, MPI_COMM_WORLD)
    call check(extended == 1.5 * ranks .and. quadruple == (1.5, -2) * ranks, 'sum of a kind')
  end subroutine

  subroutine returned_error()
    integer :: code, error_class
    call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
    call MPI_Send(rank, 1, MPI_INTEGER, ranks, 0, MPI_COMM_WORLD, code)
    call MPI_Error_class(code, error_class)
    call check(error_class == MPI_ERR_RANK, 'error class')
  end subroutine
end module

program use_mpi_f08
  use cases
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  call rows_in_reverse_order()
  call persistent_reduction_in_place()
  call kinds()
  call returned_error()
  call MPI_Finalize()
  print *, 'all is well'
end program
