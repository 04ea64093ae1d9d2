! A count may exceed a section with strides, as long as no message does.
program overstated_counts
  use INTERFACE
  integer, pointer :: field(:, :)
  integer :: error, class, n = 3
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  allocate (field(2, 4), source=0)
  call MPI_Sendrecv(field(2, 1:n), 9, MPI_INTEGER, MPI_PROC_NULL, 0, field(1, 1:n), 9, MPI_INTEGER, MPI_PROC_NULL, 0, &
                    MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
  if (error /= MPI_SUCCESS) error stop 'a call without a peer was refused'

  call MPI_Sendrecv([1, 2, 3], 3, MPI_INTEGER, 0, 0, field(1, 1:n), 9, MPI_INTEGER, 0, 0, &
                    MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
  if (error /= MPI_SUCCESS .or. any([field] /= [1, 0, 2, 0, 3, 0, 0, 0])) error stop 'a message that fits'

  call MPI_Send([5, 6, 7, 8], 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  call MPI_Recv(field(1, 1:n), 9, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
  call MPI_Error_class(error, class, n)
  if (class /= MPI_ERR_TRUNCATE) error stop 'a message that does not fit'
  if (field(1, 4) /= 0 .or. any(field(2, :) /= 0)) error stop 'other elements have changed'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
