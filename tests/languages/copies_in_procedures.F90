! Procedures that leave MPI with a part of their argument, LINE, which may be the compiler's copy.
module posts
  include 'mpif.h'
  integer :: requests(2) = MPI_REQUEST_NULL, error
contains
  subroutine post(cell, tag)
    integer :: cell(1), tag
    call MPI_Irecv(cell, 1, MPI_INTEGER, 0, tag, MPI_COMM_SELF, requests(tag), error)
  end subroutine

  subroutine post_both_ends(line)
    integer :: line(40)
    call post(line(40), 1)
    call post(line(1), 2)
  end subroutine

  subroutine post_the_end(line)
    integer :: line(40)
    call post(line(40), 1)
  end subroutine

  subroutine post_in_another_thread(line)
    use omp_lib
    integer :: line(40)
    !$omp parallel num_threads(2)
    if (omp_get_thread_num() == omp_get_num_threads() - 1) call post(line(40), 1)
    !$omp end parallel
  end subroutine

  recursive subroutine post_below_other_copies(line, other, depth)
    integer :: line(40), other(2), depth, rows(2, 2)
    rows = 0
    if (depth > 0) call post_below_other_copies(line, rows(1, :), depth - 1)
    if (depth == 0) call post(line(40), 1)
    call MPI_Barrier(MPI_COMM_SELF, error)
  end subroutine

  subroutine plan_a_send(line)
    integer, intent(in) :: line(40)
    call MPI_Send_init(line(5), 1, MPI_INTEGER, 0, 3, MPI_COMM_SELF, requests(1), error)
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE, error)
  end subroutine
end module

program copies_in_procedures
  use posts
  type point
    integer :: x = 0, y = 0
  end type
  type(point), allocatable :: points(:)
  integer :: grid(40, 40), provided, got(1), other(2)
  character(16) :: which
  call get_command_argument(1, which)
  call MPI_Init_thread(MPI_THREAD_SERIALIZED, provided, error)
  allocate (points(40))
  grid = 0
  if (which == 'planned') then
    call plan_a_send(LINE)
    LINE = 7
    call MPI_Start(requests(1), error)
    call MPI_Recv(got, 1, MPI_INTEGER, 0, 3, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
  else
    if (which == 'both') call MPI_Send(1, 1, MPI_INTEGER, 0, 2, MPI_COMM_SELF, error)
    if (which == 'both') call post_both_ends(LINE)
    if (which == 'end') call post_the_end(LINE)
    if (which == 'thread') call post_in_another_thread(LINE)
    if (which == 'deep') call post_below_other_copies(LINE, other, 30)
    call MPI_Send(7, 1, MPI_INTEGER, 0, 1, MPI_COMM_SELF, error)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    got = maxval(LINE)
  end if
  call MPI_Finalize(error)
  if (got(1) == 7) print *, 'all is well'
end program
