C     Even a blocking call needs parentheses around the transpose of a
C     component. One call's line is full, and one begins with a tab.
      program transposed
      include 'mpif.h'
      type point
        integer w, x
      end type
      type(point) points(2,2)
      integer got(4,2), error
      call MPI_Init(error)
      points%w = -1
      points%x = reshape([1, 2, 3, 4], [2,2])
      call MPI_Sendrecv(transpose(points%x), 4, MPI_INTEGER, 0, 0,     gSEQ00010
     &ot(1,1), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE,
     &  error)
	call MPI_Allgather(
	1 transpose(points%x), 4, MPI_INTEGER, got(1,2), 4, MPI_INTEGER,
	2 MPI_COMM_SELF, error)
      if (any(got /= spread([1, 3, 2, 4], 2, 2))) error stop 1
      call MPI_Finalize(error)
      print *, 'all is well'
      end
