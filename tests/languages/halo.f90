! Makes the request for receive_into_face.F90, which then names no nonblocking call itself.
subroutine post(face, request)
  use mpi
  integer :: face(16), request, error
  call MPI_Irecv(face, 16, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
end subroutine
