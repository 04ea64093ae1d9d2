! Without a descriptor, gfortran 12 passes each of these names as if it were contiguous.
module parallel
#ifdef MPIF_H
  include 'mpif.h'
#else
  use mpi
#endif
end module

program associated_sections
  use parallel
  integer, allocatable, target :: field(:, :)
  integer, pointer :: view(:)
  integer :: rows(4, 4), got(4), error, request, i, n
  call MPI_Init(error)
  n = 4
  allocate (field(0:n + 1, 0:n + 1))
  field = reshape([(i, i = 1, size(field))], shape(field))
  rows = field(1:n, 1:n)
  view => field(3, 1:n)
  associate (line => rows(1, :), row => field(2, 1:n), inner => field(1:2, 1:2), same => view, whole => field)
    call MPI_Allreduce(line, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= rows(1, :))) error stop 'a constant stride'
    if (n > 0) call MPI_Allreduce(row, got, & ! it's continued
      ! past a comment
      n, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (any(got /= field(2, 1:n))) error stop 'a stride that is not constant'
    call MPI_Allreduce(row(2:3), got, 1, MPI_2INTEGER, MPI_MAXLOC, MPI_COMM_SELF, error)
    if (any(got(:2) /= field(2, 2:3))) error stop 'a section of the name'
    select case (n); case (4); call PMPI_Allreduce(same, got, n, MPI_INTEGER, MPI_SUM, &
      MPI_COMM_SELF, error); end select
    if (any(got /= view)) error stop 'a name for a pointer'
    goto 10
10  call MPI_Allreduce(line, got, n / 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    if (got(1) /= rows(1, 1)) error stop 'the first element'
    include 'reduce_row.inc'
#include "reduce_view.fh"
    call MPI_Irecv(whole, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
    call MPI_Send(inner, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    if (any(field(:3, 0) /= [rows(:2, :2)])) error stop 'two dimensions'
#ifdef OLD_LOOP
    do 20 i = 1, 1
20  call MPI_Bcast(whole, n, MPI_INTEGER, 0, MPI_COMM_SELF, error)
#endif
    field = 0
    call MPI_Irecv(row, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
    call MPI_Send([1, 2, 3, 4], 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    if (any(row /= [1, 2, 3, 4]) .or. sum(field) /= 10) error stop 'a receive'
  end associate
  if (__LINE__ /= 52) error stop 'the lines have moved'
  call MPI_Finalize(error)
  print *, 'all is well'
end program
