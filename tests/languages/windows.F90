! One-sided communication: addresses as C pointers, attributes, and array sections as buffers.
program windows
  use, intrinsic :: iso_c_binding
#ifdef USE_MPI
  use mpi
#define HANDLE(kind) integer
#else
  use mpi_f08
#define HANDLE(kind) type(kind)
#endif
  implicit none
  integer(MPI_ADDRESS_KIND), parameter :: start = 0
  integer :: rank, ranks, error

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call share_a_model()
  call move_sections(mod(rank + 1, ranks))
  call MPI_Finalize(error)
  print '(a)', 'all is well'

contains

  subroutine share_a_model()
    HANDLE(MPI_Comm) :: machine
    HANDLE(MPI_Win) :: window
    type(c_ptr) :: address
    real, pointer, asynchronous :: velocity(:)
    integer(MPI_ADDRESS_KIND) :: bytes, attribute
    integer :: place, unit
    logical :: found

    call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, machine, error)
    call MPI_Comm_rank(machine, place, error)
    bytes = merge(400, 0, place == 0)
    call MPI_Win_allocate_shared(bytes, 4, MPI_INFO_NULL, machine, address, window, error)
    call MPI_Win_get_attr(window, MPI_WIN_SIZE, attribute, found, error)
    if (.not. found .or. attribute /= bytes) error stop 'wrong size'
    call MPI_Win_get_attr(window, MPI_WIN_BASE, attribute, found, error)
    if (attribute /= transfer(address, attribute)) error stop 'wrong base'
    call MPI_Win_shared_query(window, 0, bytes, unit, address, error)
    if (bytes /= 400 .or. unit /= 4) error stop 'wrong part'
    call c_f_pointer(address, velocity, [100])
    if (place == 0) velocity = 1500
    call MPI_Win_fence(0, window, error)
    if (any(velocity /= 1500)) error stop 'the model is not shared'
    call MPI_Win_free(window, error)
  end subroutine

  subroutine move_sections(peer)
    integer, intent(in) :: peer
    HANDLE(MPI_Win) :: window
    HANDLE(MPI_Request) :: requests(4)
    type(c_ptr) :: address
    integer, asynchronous :: rows(6, 4), expected(6, 4), old, zero
    integer :: i

    call MPI_Win_allocate(16_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, address, window, error)
    rows = reshape([(i + 100 * rank, i = 1, 24)], [6, 4])
    expected = rows
    expected(3, :) = rows(1, :) + rows(2, :)
    expected(4, :) = rows(1, :) + 2 * rows(2, :)
    expected(5, :) = rows(1, :) + rows(2, :)
    expected(6, 4:1:-1) = 2 * rows(1, :) + rows(2, :)
#define ROW(index) rows(index, :), 4, MPI_INTEGER
#define THERE peer, start, 4, MPI_INTEGER
    call MPI_Win_lock_all(0, window, error)
    call MPI_Put(ROW(1), THERE, window, error)
    call MPI_Win_flush(peer, window, error)
    call MPI_Accumulate(ROW(2), THERE, MPI_SUM, window, error)
    call MPI_Get_accumulate(ROW(2), ROW(3), &
                            THERE, MPI_SUM, window, error)
    call MPI_Win_flush(peer, window, error)
    call MPI_Get(ROW(4), THERE, window, error)
    call MPI_Win_flush(peer, window, error)
    call MPI_Rput(ROW(2), THERE, window, requests(1), error)
    call MPI_Win_flush(peer, window, error)
    call MPI_Raccumulate(ROW(1), THERE, MPI_SUM, window, requests(2), error)
    call MPI_Rget_accumulate(ROW(1), ROW(5), &
                             THERE, MPI_SUM, window, requests(3), error)
    call MPI_Win_flush(peer, window, error)
    call MPI_Rget(rows(6, 4:1:-1), 4, MPI_INTEGER, THERE, window, requests(4), error)
    call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE, error)
    if (any(rows /= expected)) error stop 'other elements were moved'

    zero = 0
    call MPI_Compare_and_swap(zero, rows(6, 4), old, MPI_INTEGER, peer, start, window, error)
    call MPI_Fetch_and_op(zero, rows(1, 1), MPI_INTEGER, peer, start, MPI_NO_OP, window, error)
    call MPI_Win_unlock_all(window, error)
    if (old /= rows(6, 4) .or. rows(1, 1) /= 0) error stop 'nothing was swapped'
    call MPI_Win_free(window, error)
  end subroutine
end program
