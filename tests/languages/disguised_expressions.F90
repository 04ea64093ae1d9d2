! The descriptors of these expressions look like those of variables. Each send is received only
! after the compiler's temporary has gone, and the stack has been overwritten.
program disguised_expressions
#ifdef USE_MPI
  use mpi
  integer :: request, file
#else
  use mpi_f08
  type(MPI_Request) :: request
  type(MPI_File) :: file
#endif
  integer, parameter :: n = 40
  real(8), save :: a(n,n), b(n,n), want(n,n), got(n,n)
  real(8), allocatable :: c(:,:)
  integer :: error, i, form
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  a = reshape([(i, i = 1, n * n)], [n,n])
  b = mod(a, 7d0)
  c = b
  do form = 1, 3
    call start_send()
    call overwrite_stack()
    call MPI_Recv(got, n * n, MPI_REAL8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    if (any(got /= want)) error stop form
  end do

  call MPI_File_open(MPI_COMM_SELF, 'data', MPI_MODE_CREATE + MPI_MODE_RDWR + MPI_MODE_DELETE_ON_CLOSE, &
                     MPI_INFO_NULL, file, error)
  call MPI_File_iwrite(file, transpose(allocated_copy(a)), n * n, MPI_REAL8, request, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call MPI_File_read_at(file, 0_MPI_OFFSET_KIND, got, n * n, MPI_REAL8, MPI_STATUS_IGNORE, error)
  call MPI_File_close(file, error)
  if (any(got /= transpose(a))) error stop 'other values were written'

#ifdef IN_A_PROCEDURE
  call send_persistently(transpose(a))
#endif

  ! The optimiser also makes a variable for a subscript, but this buffer is no expression.
  call MPI_Irecv(got(:, maxval(shape(c)) - maxval(shape(c)) / n), n, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
  if (error /= MPI_SUCCESS) error stop 'a column was refused'
  call MPI_Send(b, n, MPI_REAL8, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (any(got(:, n - 1) /= b(:, 1))) error stop 'the column was not received'
  call MPI_Finalize(error)
  print *, 'all is well'
contains
  subroutine start_send()
    select case (form)
    case (1)
      want = transpose(cshift(a, 1))
      call MPI_Issend(transpose(cshift(a, 1)), n * n, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
    case (2)
      want = transpose(a)
      call MPI_Issend(transpose(allocated_copy(a)), n * n, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
    case (3)
      want = transpose(matmul(a, b))
      call MPI_Issend(transpose(matmul(a, b)), n * n, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
    end select
  end subroutine

  ! Here the transpose is a variable, which lasts as long as the request.
  subroutine send_persistently(values)
    real(8), intent(in) :: values(:,:)
    call MPI_Send_init(values, n * n, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
    if (error /= MPI_SUCCESS) error stop 'a variable was refused'
    call MPI_Start(request, error)
    call MPI_Recv(got, n * n, MPI_REAL8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    call MPI_Request_free(request, error)
    if (any(got /= values)) error stop 'other values were sent'
  end subroutine

  function allocated_copy(values)
    real(8), intent(in) :: values(:,:)
    real(8), allocatable :: allocated_copy(:,:)
    allocated_copy = values
  end function

  recursive subroutine overwrite_stack()
    real(8), volatile :: work(16 * n * n)
    work = -7
  end subroutine
end program
