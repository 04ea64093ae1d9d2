! gfortran 12 also ignores the strides of an associate name that can get no descriptor.
program associated_arguments
#ifdef USE_MPI_F08
  use mpi_f08
  type(MPI_Request), allocatable :: requests(:, :)
#else
  use mpi
  integer, allocatable :: requests(:, :)
#endif
  integer, allocatable :: table(:, :)
  integer :: got(3), sent, rank, size, error
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, size, error)
  sent = 5 + rank
  got = 0
  table = reshape([1, 2, 0, 1, 0, 0], [3, 2])
  associate (counts => table(1, :), places => table(2, :), sizes => table(3, :))
    call MPI_Allgatherv(sent, 1, MPI_INTEGER, got, counts, places(1:size), MPI_INTEGER, MPI_COMM_WORLD, error)
    if (any(got /= [6, 0, 5])) error stop 'the counts and the displacements'
    call MPI_Dims_create(6, 2, sizes, error)
    if (any([table] /= [1, 2, 3, 1, 0, 2])) error stop 'an array that the call fills'
  end associate

  allocate (requests(2, 2), source=MPI_REQUEST_NULL)
  associate (pair => requests(1, :))
    call MPI_Irecv(got, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, pair(1), error)
    call MPI_Isend(sent, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, pair(2), error)
    call MPI_Waitall(2, pair, MPI_STATUSES_IGNORE, error)
    if (any(requests /= MPI_REQUEST_NULL)) error stop 'a request was not waited for'
  end associate

  call MPI_Finalize(error)
  print *, 'all is well'
end program
