! What passes through MPICH's Fortran layer in a special way: its markers such as MPI_IN_PLACE,
! statuses, logicals, strings, callbacks and attributes. It passes with MPICH too.
module cases
  use, intrinsic :: iso_c_binding
  use mpi
  implicit none
  integer, parameter :: world = MPI_COMM_WORLD, wide = MPI_ADDRESS_KIND
  integer(wide), parameter :: large = 2_wide**40 + 7
  integer :: rank, ranks, left, right, ierr
  integer :: deletions = 0, class_seen = 0

  interface
    integer(c_intptr_t) function read_in_c(comm, key) bind(c)
      import
      integer(c_int), value :: comm, key
    end function
    integer(c_int) function make_key_in_c() bind(c)
      import
    end function
    subroutine set_in_c(comm, key) bind(c)
      import
      integer(c_int), value :: comm, key
    end subroutine
  end interface

contains

  subroutine check(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (holds) return
    print *, 'rank', rank, ': wrong ', what
    call MPI_Abort(world, 1, ierr)
  end subroutine

  ! The last is wanted first, so a small pool must overflow.
  subroutine traces_in_reverse_order()
    integer, parameter :: traces = 40, samples = 1000
    real :: sent(samples, traces), trace(samples)
    integer :: requests(traces), status(MPI_STATUS_SIZE), i, tag, count
    do tag = 1, traces
      sent(:, tag) = [(real(i + 1000 * tag + 100000 * rank), i = 1, samples)]
      call MPI_Isend(sent(1, tag), samples, MPI_REAL, right, tag, world, requests(tag), ierr)
    end do
    do tag = traces, 1, -1
      call MPI_Recv(trace, samples, MPI_REAL, MPI_ANY_SOURCE, tag, world, status, ierr)
      call MPI_Get_count(status, MPI_REAL, count, ierr)
      call check(status(MPI_SOURCE) == left .and. status(MPI_TAG) == tag, 'status')
      call check(count == samples, 'count')
      call check(all(trace == [(real(i + 1000 * tag + 100000 * left), i = 1, samples)]), 'trace')
    end do
    call MPI_Waitall(traces, requests, MPI_STATUSES_IGNORE, ierr)
    call check(all(requests == MPI_REQUEST_NULL), 'requests')
  end subroutine

  subroutine halo_of_a_grid()
    double precision :: field(30, 20)
    integer :: grid, row, below, above
    call MPI_Cart_create(world, 1, [ranks], [.true.], .false., grid, ierr)
    call MPI_Cart_shift(grid, 0, 1, below, above, ierr)
    call MPI_Type_create_subarray(2, [30, 20], [1, 20], [4, 0], MPI_ORDER_FORTRAN, &
                                  MPI_DOUBLE_PRECISION, row, ierr)
    call MPI_Type_commit(row, ierr)
    field = rank
    call MPI_Sendrecv_replace(field, 1, row, above, 0, below, 0, grid, MPI_STATUS_IGNORE, ierr)
    call check(all(field(5, :) == left) .and. count(field == rank) == 29 * 20, 'halo')
    call MPI_Type_free(row, ierr)
    call MPI_Comm_free(grid, ierr)
  end subroutine

  subroutine append_digits(in, in_out, length, type)
    integer :: length, type, in(2, length), in_out(2, length)
    call check(type == MPI_2INTEGER, 'type in an operation')
    in_out(1, :) = in(1, :) * in_out(2, :) + in_out(1, :)
    in_out(2, :) = in(2, :) * in_out(2, :)
  end subroutine

  subroutine reductions()
    complex(kind(0d0)) :: spectrum(5000)
    double precision :: peak(2)
    logical :: all_agree
    integer :: digits(2), op
    spectrum = cmplx(1, rank, kind(0d0))
    call MPI_Allreduce(MPI_IN_PLACE, spectrum, 5000, MPI_DOUBLE_COMPLEX, MPI_SUM, world, ierr)
    call check(all(spectrum == cmplx(5, 10, kind(0d0))), 'sum')
    peak = [dble(-abs(rank - 2)), dble(rank)]
    call MPI_Allreduce(MPI_IN_PLACE, peak, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, world, ierr)
    call check(all(peak == [0, 2]), 'peak')
    call MPI_Allreduce(rank /= 1, all_agree, 1, MPI_LOGICAL, MPI_LAND, world, ierr)
    call check(.not. all_agree, 'conjunction')
    digits = [rank + 1, 10]
    call MPI_Op_create(append_digits, .false., op, ierr)
    call MPI_Allreduce(MPI_IN_PLACE, digits, 1, MPI_2INTEGER, op, world, ierr)
    call check(digits(1) == 12345, 'order of operands')
    call MPI_Op_free(op, ierr)
  end subroutine

  subroutine add_state(owner, key, state, value, copy, keep, code)
    integer :: owner, key, code
    integer(wide) :: state, value, copy
    logical :: keep
    copy = value + state
    keep = .true.
    code = MPI_SUCCESS
  end subroutine

  subroutine count_deletion(owner, key, value, state, code)
    integer :: owner, key, code
    integer(wide) :: value, state
    if (value >= large) deletions = deletions + 1
    code = MPI_SUCCESS
  end subroutine

  subroutine attributes()
    integer(wide), save :: state = 3
    integer(wide) :: value
    integer :: key, c_key, type_key, copy, type
    logical :: found
    call MPI_Comm_get_attr(world, MPI_TAG_UB, value, found, ierr)
    call check(found .and. value >= 32767 .and. value <= huge(1), 'largest tag')

    call MPI_Comm_create_keyval(add_state, count_deletion, key, state, ierr)
    c_key = make_key_in_c()
    call MPI_Comm_set_attr(world, key, large, ierr)
    call MPI_Comm_set_attr(world, c_key, large, ierr)
    call MPI_Comm_dup(world, copy, ierr)
    call MPI_Comm_get_attr(copy, key, value, found, ierr)
    call check(found .and. value == large + 3, 'copied attribute')
    call check(read_in_c(copy, key) == large + 3, 'attribute seen from C')
    call set_in_c(copy, c_key)
    call MPI_Comm_get_attr(copy, c_key, value, found, ierr)
    call check(found .and. value == 4242, 'attribute set in C')
    call MPI_Comm_free(copy, ierr)

    call MPI_Type_create_keyval(add_state, count_deletion, type_key, state, ierr)
    call MPI_Type_contiguous(2, MPI_REAL, type, ierr)
    call MPI_Type_set_attr(type, type_key, large, ierr)
    call MPI_Type_dup(type, copy, ierr)
    call MPI_Type_get_attr(copy, type_key, value, found, ierr)
    call check(found .and. value == large + 3, 'attribute of a datatype')
    call MPI_Type_free(copy, ierr)
    call check(deletions == 2, 'number of deletions')
  end subroutine

  subroutine note_error(comm, code)
    integer :: comm, code, ignored
    call MPI_Error_class(code, class_seen, ignored)
  end subroutine

  subroutine errors_and_names()
    character(MPI_MAX_OBJECT_NAME) :: name
    integer :: comm, handler, length
    call MPI_Comm_dup(world, comm, ierr)
    call MPI_Comm_set_name(comm, 'shots  ', ierr)
    call MPI_Comm_get_name(comm, name, length, ierr)
    call check(name == 'shots' .and. length == 5, 'name')
    call MPI_Comm_create_errhandler(note_error, handler, ierr)
    call MPI_Comm_set_errhandler(comm, handler, ierr)
    call MPI_Send(length, 1, MPI_INTEGER, ranks, 0, comm, ierr)
    call check(ierr /= MPI_SUCCESS .and. class_seen == MPI_ERR_RANK, 'error')
  end subroutine
end module

program main
  use cases
  implicit none
  call MPI_Init(ierr)
  call MPI_Comm_rank(world, rank, ierr)
  call MPI_Comm_size(world, ranks, ierr)
  call check(ranks == 5, 'number of ranks')
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  call traces_in_reverse_order()
  call halo_of_a_grid()
  call reductions()
  call attributes()
  call errors_and_names()
  call MPI_Finalize(ierr)
  print '(a)', 'all is well'
end program
