! The arrays of these calls are not as long as the communicator's size.
program uneven_alltoallw
  use mpi_f08
  implicit none
  type(MPI_Comm) :: side, both, grid
  type(MPI_Datatype) :: types(6)
  integer :: rank, peers, i, sent(6), got(6), ones(6) = 1, places(6) = [(4 * i, i = 0, 5)]
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  types = MPI_INTEGER
  sent = [(10 * rank + i, i = 1, 6)]

  call MPI_Cart_create(MPI_COMM_SELF, 3, [1, 1, 1], [(.true., i = 1, 3)], .false., grid)
  call MPI_Neighbor_alltoallw(sent, ones, int(places, 8), types, got, ones, int(places, 8), types, grid)
  if (any(got /= sent([2, 1, 4, 3, 6, 5]))) error stop 'MPI_Neighbor_alltoallw'

  call MPI_Comm_split(MPI_COMM_WORLD, min(rank, 1), 0, side)
  call MPI_Intercomm_create(side, 0, MPI_COMM_WORLD, 1 - min(rank, 1), 0, both)
  call MPI_Comm_remote_size(both, peers)
  call MPI_Alltoallw(sent, ones, places, types, got, ones, places, types, both)
  if (rank == 0 .and. any(got(:peers) /= [(10 * i + 1, i = 1, peers)])) error stop 'MPI_Alltoallw'
  if (rank > 0 .and. got(1) /= rank) error stop 'MPI_Alltoallw'
  call MPI_Finalize()
  print *, 'all is well'
end program
