! For a scalar C pointer, gfortran 12 describes what it points to.
program c_pointers
  use iso_c_binding
#ifdef USE_MPI_F08
  use mpi_f08
  type(MPI_Request) :: request
#else
  use mpi
  integer :: request
#endif
  integer(c_intptr_t), target :: number = 77, got
  type(c_ptr) :: scalar, array(1)
  class(*), allocatable :: anything
  integer :: error
  call MPI_Init(error)
  scalar = c_loc(number)
  array = scalar
  allocate (anything, source=loc(number))
#ifndef COUNT
#define COUNT 8
#endif
  call MPI_Isend(BUFFER, COUNT, MPI_BYTE, 0, 0, MPI_COMM_SELF, request, error)
  call MPI_Recv(got, 8, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (got /= loc(number)) error stop 'the pointer was not sent'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
