! Frees memory just after a nonblocking call, on two ranks. The command line chooses how. Rank 1
! waits for a message first, so rank 0's requests are pending.
program freed_buffers
#ifdef USE_MPI
  use mpi
#else
  include 'mpif.h'
#endif
  type point
    integer :: x, y
  end type
  type(point), allocatable :: points(:)
  integer, allocatable :: rows(:, :), spare(:)
  integer :: rank, request, other, error, world, nothing, got(8), counts(2) = 4, starts(2) = [0, 4]
  character(32) :: which
  call MPI_Init(error)
  world = MPI_COMM_WORLD
  call MPI_Comm_rank(world, rank, error)
  call get_command_argument(1, which)
  allocate (points(4), rows(2, 8), spare(4))
  rows = 1
  spare = 2
  if (rank == 1) call MPI_Recv(got, 0, MPI_INTEGER, 0, 1, world, MPI_STATUS_IGNORE, error)
  select case (which)
  case ('face')
    call MPI_Irecv(rows(2, :), 8, MPI_INTEGER, 1, 0, world, request, error)
  case ('component')
    call MPI_Irecv(points%x, 4, MPI_INTEGER, 1, 0, world, request, error)
  case ('through_a_procedure')
    call exchange(rows(2, :))
  case ('sum')
    call MPI_Iallreduce(spare, rows(2, :), 4, MPI_INTEGER, MPI_SUM, world, request, error)
  case ('gather')
    call MPI_Igatherv(spare, 4, MPI_INTEGER, rows(2, :), counts, starts, MPI_INTEGER, 0, world, request, error)
  case ('harmless')
    call harmless()
    print *, 'all is well'
  end select
  if (which /= 'harmless') error stop 'the copy went unseen'
  call MPI_Finalize(error)
contains
  subroutine exchange(row)
    integer :: row(8)
    call MPI_Irecv(row, 8, MPI_INTEGER, 1, 0, world, request, error)
    call MPI_Isend(spare, 4, MPI_INTEGER, 1, 0, world, other, error)
  end subroutine

  subroutine harmless()
    integer :: requests(6), empty, long(16)
    integer, allocatable :: unused(:)
    integer, save :: results(8, 3)
    requests = MPI_REQUEST_NULL
    allocate (unused(8))
    call MPI_Igather(spare, 4, MPI_INTEGER, unused, 4, MPI_INTEGER, 1, world, requests(1), error)
    if (rank == 0) call replace(unused)
    call MPI_Iscatterv(rows(1, 1), counts, starts, MPI_INTEGER, results(1, 1), 4, MPI_INTEGER, 1, world, &
                       requests(2), error)
    if (rank == 0) call replace_rows()
    if (rank == 0) then
      call MPI_Iexscan(spare, unused, 4, MPI_INTEGER, MPI_SUM, world, requests(3), error)
      call replace(unused)
      call MPI_Ialltoallv(unused, [0, 0], starts, MPI_INTEGER, results(1, 2), [0, 4], starts, MPI_INTEGER, world, &
                          requests(4), error)
      call replace(unused)
      call MPI_Type_contiguous(0, MPI_INTEGER, empty, error)
      call MPI_Type_commit(empty, error)
      call MPI_Irecv(unused, 1, empty, 1, 2, world, requests(5), error)
      call replace(unused)
      ! The reply shows that the send is over.
      call MPI_Send(got, 0, MPI_INTEGER, 1, 1, world, error)
      call MPI_Issend(rows, 16, MPI_INTEGER, 1, 3, world, requests(6), error)
      call MPI_Recv(nothing, 0, MPI_INTEGER, 1, 4, world, MPI_STATUS_IGNORE, error)
      call replace_rows()
      call MPI_Type_free(empty, error)
    else
      call MPI_Iexscan(spare, results(1, 3), 4, MPI_INTEGER, MPI_SUM, world, requests(3), error)
      call MPI_Ialltoallv(spare, [4, 0], starts, MPI_INTEGER, results(1, 2), [0, 0], starts, MPI_INTEGER, world, &
                          requests(4), error)
      call MPI_Send(got, 0, MPI_INTEGER, 0, 2, world, error)
      call MPI_Recv(long, 16, MPI_INTEGER, 0, 3, world, MPI_STATUS_IGNORE, error)
      call MPI_Send(got, 0, MPI_INTEGER, 0, 4, world, error)
    end if
    call MPI_Waitall(6, requests, MPI_STATUSES_IGNORE, error)
    ! A receive that is cancelled, and loses its buffer before the wait.
    call MPI_Irecv(unused, 8, MPI_INTEGER, 0, 5, world, request, error)
    call MPI_Cancel(request, error)
    deallocate (unused)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  end subroutine

  subroutine replace(array)
    integer, allocatable :: array(:)
    deallocate (array)
    allocate (array(8), source=0)
  end subroutine

  subroutine replace_rows()
    deallocate (rows)
    allocate (rows(2, 8))
  end subroutine
end program
