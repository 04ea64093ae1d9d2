! Rank 1's section is too short for each collective write. Every rank must be told, and the next
! write must not be taken for the refused one.
program refused_file_access
  use mpi_f08
  implicit none
  integer, asynchronous :: rows(2, 4)
  type(MPI_File) :: file
  type(MPI_Request) :: request
  integer(MPI_OFFSET_KIND) :: bytes
  integer :: rank, error, count
  character(4096) :: program
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  call get_command_argument(0, program)
  call MPI_File_open(MPI_COMM_WORLD, trim(program) // '.data', &
                     MPI_MODE_CREATE + MPI_MODE_RDWR + MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, file)
  rows = rank
  count = 4 + rank
  call MPI_File_write_all(file, rows(1, :), count, MPI_INTEGER, MPI_STATUS_IGNORE, error)
  call expect_refusal()
  ! Unlike the world's handler, the file's returns the error.
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL)
  call MPI_File_write_ordered(file, rows(1, :), count, MPI_INTEGER, MPI_STATUS_IGNORE, error)
  call expect_refusal()
  call MPI_File_write_all_begin(file, rows(1, :), count, MPI_INTEGER, error)
  call expect_refusal()
  call MPI_File_write(file, rows(1, :), 5, MPI_INTEGER, MPI_STATUS_IGNORE, error)
  call expect_refusal()
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  call MPI_File_iwrite_all(file, rows(1, :), count, MPI_INTEGER, request, error)
  if (error == MPI_SUCCESS) call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call expect_refusal()

  call MPI_File_write_ordered(file, rows(1, :), 3, MPI_INTEGER, MPI_STATUS_IGNORE, error)
  if (error /= MPI_SUCCESS) error stop 'a good write failed'
  call MPI_File_sync(file)
  call MPI_File_get_size(file, bytes)
  if (bytes /= 24) error stop 'a refused write reached the file'
  call MPI_File_close(file)
  call MPI_Finalize()
  print *, 'all is well'
contains
  subroutine expect_refusal()
    integer :: class
    call MPI_Error_class(error, class)
    if (class /= MPI_ERR_BUFFER) error stop 'a rank was not told of the refusal'
  end subroutine
end program
