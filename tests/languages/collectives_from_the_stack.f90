! Rank 0 starts each call on an expression, and overwrites that, before rank 1 joins in. The result
! must be what the same call gives for a variable.
program collectives_from_the_stack
  include 'mpif.h'
  integer, parameter :: n = 8000, world = MPI_COMM_WORLD, int = MPI_INTEGER
  integer, save :: mine(2 * n), got(2 * n), expected(2 * n)
  integer :: counts(2) = n, places(2) = [n, 0], types(2) = int, rank, request, error, which, i
  call MPI_Init(error)
  call MPI_Comm_rank(world, rank, error)
  mine = [(3 * i + rank, i = 1, 2 * n)]
  do which = 1, 11
    got = 0
    call start(mine)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    expected = got
    got = 0
    if (rank == 1) call MPI_Recv(i, 0, int, 0, 0, world, MPI_STATUS_IGNORE, error)
    call start_on(0)
    if (rank == 0) call MPI_Send(i, 0, int, 1, 0, world, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    if (any(got /= expected)) error stop which
  end do
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  subroutine start_on(zero)
    integer :: zero, step
    do step = zero, zero + 1
      call start_once(mine + step * 7, step == zero)
    end do
  end subroutine

  subroutine start_once(numbers, is_first)
    integer :: numbers(2 * n)
    logical :: is_first
    if (is_first) call start(numbers)
    if (numbers(1) < 0) print *, numbers
  end subroutine

  subroutine start(numbers)
    integer :: numbers(2 * n)
    select case (which)
    case (1); call MPI_Iallreduce(numbers, got, 2 * n, int, MPI_SUM, world, request, error)
    case (2); call MPI_Ireduce(numbers, got, 2 * n, int, MPI_SUM, 1, world, request, error)
    case (3); call MPI_Igather(numbers, n, int, got, n, int, 1, world, request, error)
    case (4); call MPI_Iallgatherv(numbers, n, int, got, counts, places, int, world, request, error)
    case (5); call MPI_Iscatter(numbers, n, int, got, n, int, 0, world, request, error)
    case (6); call MPI_Iscatterv(numbers, counts, places, int, got, n, int, 0, world, request, error)
    case (7); call MPI_Ialltoall(numbers, n, int, got, n, int, world, request, error)
    case (8); call MPI_Ialltoallv(numbers, counts, places, int, got, counts, places, int, world, request, error)
    case (9); call MPI_Ialltoallw(numbers, counts, 4 * places, types, got, counts, 4 * places, types, world, request, error)
    case (10); call MPI_Ireduce_scatter(numbers, got, counts, int, MPI_SUM, world, request, error)
    case (11); call MPI_Ireduce_scatter_block(numbers, got, n, int, MPI_SUM, world, request, error)
    end select
  end subroutine
end program
