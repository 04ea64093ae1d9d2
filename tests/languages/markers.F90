! The markers of mpif.h or of the mpi module, whose common blocks each compiler names in its own way.
program markers
#ifdef MODULE
  use mpi
  implicit none
#else
  implicit none
  include 'mpif.h'
#endif
  integer :: error, rank, ranks, total(1), echo(1), requests(2), graph, sources, targets
  logical :: is_weighted

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  total = rank + 1
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  if (total(1) /= ranks * (ranks + 1) / 2) error stop 'MPI_IN_PLACE was taken for data'

  call MPI_Irecv(echo, 1, MPI_INTEGER, rank, 7, MPI_COMM_WORLD, requests(1), error)
  call MPI_Isend(total, 1, MPI_INTEGER, rank, 7, MPI_COMM_WORLD, requests(2), error)
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
  if (any(MPI_STATUSES_IGNORE /= 0)) error stop 'MPI_STATUSES_IGNORE was written to'

  call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [rank], MPI_UNWEIGHTED, 1, [rank], &
                                      MPI_UNWEIGHTED, MPI_INFO_NULL, .false., graph, error)
  call MPI_Dist_graph_neighbors_count(graph, sources, targets, is_weighted, error)
  if (is_weighted) error stop 'MPI_UNWEIGHTED was taken for weights'
  print *, 'all is well'
  call MPI_Finalize(error)
end program
