C     A zero in the sixth column marks the first line of a statement.
C     So the call has the label 10, and does not end the loop.
      program zero
      include 'mpif.h'
      integer, pointer :: p(:)
      integer t(2)
      allocate (p(3), source = 1)
      t = 0
      k = 0
      call MPI_Init(ierror)
      do 100 i = 1, 3
   100call MPI_Reduce_local(p(2:), t, 2,
     1  MPI_INTEGER, MPI_SUM, ierror)
      k = k + 1
  100 continue
      if (k .ne. 3 .or. any(t .ne. 3)) error stop 'the loop is shorter'
      call MPI_Finalize(ierror)
      print *, 'all is well'
      end
