! A library for plugin_host.c. The markers that it uses lie in common blocks.
integer(c_int) function markers_work() bind(c)
  use iso_c_binding, only: c_int
  use mpi
  implicit none
  integer :: rank, ranks, total, got, error
  call start_once()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  total = 1
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  call MPI_Sendrecv(total, 1, MPI_INTEGER, rank, 7, got, 1, MPI_INTEGER, rank, 7, MPI_COMM_WORLD, &
                    MPI_STATUS_IGNORE, error)
  markers_work = merge(1, 0, got == ranks .and. MPI_STATUS_IGNORE(MPI_TAG) /= 7)
contains
  subroutine start_once()
    logical :: started
    call MPI_Initialized(started, error)
    if (.not. started) call MPI_Init(error)
  end subroutine
end function

subroutine finish() bind(c)
  integer :: error
  call MPI_Finalize(error)
end subroutine
