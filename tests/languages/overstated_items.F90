! A blocking receive may name more items of a derived datatype than a section with strides holds.
program overstated_items
  use mpi
  integer, pointer :: field(:, :)
  integer :: status(MPI_STATUS_SIZE), pair, shifted, items, error, class, n = 6
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  call MPI_Type_contiguous(2, MPI_INTEGER, pair, error)
  call MPI_Type_commit(pair, error)
  call MPI_Type_indexed(2, [1, 1], [1, 3], MPI_INTEGER, shifted, error)
  call MPI_Type_commit(shifted, error)
  allocate (field(2, 8), source=0)

  call receive(3, pair, MPI_SUCCESS, [1, 2, 3, 4, 5, 6])
  call MPI_Get_count(status, pair, items, error)
  if (items /= 3) error stop 'the count of the status'
  call receive(4, pair, MPI_ERR_TRUNCATE)
  ! The second item would end in the seventh element.
  call receive(1, shifted, MPI_SUCCESS, [0, 1, 0, 2, 0, 0])
  call receive(2, shifted, MPI_ERR_TRUNCATE)
  n = 7
  call receive(2, shifted, MPI_SUCCESS, [0, 1, 0, 2, 3, 0, 4])
  n = 3
  call receive(1, shifted, MPI_ERR_BUFFER, [0, 0, 0])
  call MPI_Recv(field, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, status, error)
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  subroutine receive(pairs, datatype, outcome, expected)
    integer :: pairs, datatype, outcome, ignored
    integer, optional :: expected(:)
    field = 0
    call MPI_Send([1, 2, 3, 4, 5, 6, 7, 8], 2 * pairs, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
    call MPI_Recv(field(1, 1:n), 9, datatype, 0, 0, MPI_COMM_SELF, status, error)
    call MPI_Error_class(error, class, ignored)
    if (class /= outcome) error stop 'another outcome'
    if (any(field(1, n + 1:) /= 0) .or. any(field(2, :) /= 0)) error stop 'other elements have changed'
    if (.not. present(expected)) return
    if (any(field(1, :n) /= expected)) error stop 'other data'
  end subroutine
end program
