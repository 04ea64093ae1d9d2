! The survey's rows for `use mpi`: scalars, whole arrays and sections. It prints as main.cpp does.
program survey
  use mpi
  implicit none
  integer, parameter :: side = 60, world = MPI_COMM_WORLD
  integer :: self, ranks, peer, error, turn = 0
  real, allocatable, asynchronous :: outgoing(:, :, :), incoming(:, :, :)

  call MPI_Init(error)
  call MPI_Comm_rank(world, self, error)
  call MPI_Comm_size(world, ranks, error)
  peer = mod(self + ranks / 2, ranks)
  allocate(outgoing(side, side, side), incoming(side, side, side))
  outgoing = self
  call measure('allreduce.8', 0, 0, 0)
  call measure('isend_irecv.240', side, 1, 1)
  call measure('isend_irecv.240.x12', side, 1, 12)
  call measure('swap.plane.14400', side, side, 1)
  call measure('swap.section_x.57600', 4, side, side)
  call measure('swap.section_y.57600', side, 4, side)
  call measure('swap.strided.14400', 1, side, side)
  call MPI_Barrier(world, error)
  if (self == 0) print '(a)', 'FINISHED'
  flush(6)
  call MPI_Finalize(error)

contains

  ! Moves the corner of the cube that ends at (x, y, z), or sums one number if that is empty.
  subroutine take_turn(x, y, z)
    integer, intent(in) :: x, y, z
    integer :: requests(2 * side), line
    real(8) :: term, total
    turn = mod(turn + 1, 1024)
    if (x == 0) then
      term = turn
      call MPI_Allreduce(term, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, world, error)
      call check(total == ranks * term)
      return
    end if
    outgoing(x, y, z) = self + turn
    if (y == 1) then
      do line = 1, z
        call MPI_Irecv(incoming(1, 1, line), x, MPI_REAL, peer, 0, world, requests(line), error)
        call MPI_Isend(outgoing(1, 1, line), x, MPI_REAL, peer, 0, world, requests(z + line), error)
      end do
      call MPI_Waitall(2 * z, requests, MPI_STATUSES_IGNORE, error)
    else
      call MPI_Sendrecv(outgoing(:x, :y, :z), x * y * z, MPI_REAL, peer, 0, incoming(:x, :y, :z), &
                        x * y * z, MPI_REAL, peer, 0, world, MPI_STATUS_IGNORE, error)
    end if
    call check(incoming(x, y, z) == peer + turn)
    outgoing(x, y, z) = self
    incoming(x, y, z) = peer
  end subroutine

  subroutine measure(name, x, y, z)
    character(*), intent(in) :: name
    integer, intent(in) :: x, y, z
    integer :: turns, count
    real(8) :: own, seconds
    incoming = -1
    turns = 1
    seconds = 0
    do while (seconds < 0.02 .or. turns < 64)
      turns = 2 * turns
      call MPI_Barrier(world, error)
      own = MPI_Wtime()
      do count = 1, turns
        call take_turn(x, y, z)
      end do
      own = MPI_Wtime() - own
      call MPI_Allreduce(own, seconds, 1, MPI_DOUBLE_PRECISION, MPI_MAX, world, error)
    end do
    call check(all(incoming(:x, :y, :z) == peer))
    if (self == 0) print '(2a, 1x, es12.5)', 'ROW fortran.', name, seconds / turns * 1e6
  end subroutine

  subroutine check(is_right)
    logical, intent(in) :: is_right
    if (is_right) return
    print '(a, i0)', 'WRONG fortran on rank ', self
    flush(6)
    call MPI_Abort(world, 3, error)
  end subroutine
end program
