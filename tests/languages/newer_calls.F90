! Calls and markers that are newer than MPICH 4.0, or that MPICH 5 spells in another way.
program newer_calls
  use iso_c_binding
#ifdef USE_MPI_F08
  use mpi_f08
  type(MPI_Request) :: requests(2)
#else
  use mpi
  integer :: requests(2)
#endif
  integer, asynchronous :: sent(100000), got(100000)
  integer :: error, place, bytes, i
  logical :: is_done
  type(c_ptr) :: memory
  real(8), pointer :: numbers(:)
  call MPI_Init(error)
  sent = [(i, i = 1, size(sent))]
  call MPI_Comm_attach_buffer(MPI_COMM_SELF, MPI_BUFFER_AUTOMATIC, 0, error)
#ifdef USE_MPI_F08
  call MPI_Bsend(sent, size(sent, kind=MPI_COUNT_KIND), MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
#else
  call MPI_Bsend(sent, size(sent), MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
#endif
  requests = MPI_REQUEST_NULL
  call MPI_Irecv(got, size(got), MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(2), error)
  call MPI_Comm_detach_buffer(MPI_COMM_SELF, memory, bytes, error)
#ifdef USE_MPI_F08
  if (transfer(memory, 0_c_intptr_t) /= loc(MPI_BUFFER_AUTOMATIC)) error stop 'another buffer was detached'
#endif
  is_done = .false.
  do while (.not. is_done)
    call MPI_Request_get_status_any(2, requests, place, is_done, MPI_STATUS_IGNORE, error)
  end do
  if (place /= 2) error stop 'the index does not count from 1'
  call MPI_Wait(requests(2), MPI_STATUS_IGNORE, error)
  if (any(got /= sent)) error stop 'other data'

  call MPI_Alloc_mem(16_MPI_ADDRESS_KIND, MPI_INFO_NULL, memory, error)
  call c_f_pointer(memory, numbers, [2])
  call MPI_Sizeof(numbers, bytes, error)
  if (bytes /= 8) error stop 'another size'
  call MPI_Free_mem(numbers, error)
  call MPI_Finalize(error)
  print *, 'all is well'
end program
