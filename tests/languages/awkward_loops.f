C     Both procedures have the label 10, which ends a loop only in one.
      module loops
      include 'mpif.h'
      integer, pointer :: p(:)
      integer t(2), e, m, s
      parameter (m = MPI_INTEGER, s = MPI_SUM)
      contains
      subroutine shared_end
      do 10 i = 1, 2
	do 1 0
     &  j = 1, 2
      do 10 k = 5
   10 call MPI_Reduce_local(p(2:), t, 2, m, s, e)                       SEQ00010
      if (any(t .ne. [8, 12]) .or. do10k .ne. 5) error stop 'two loops'
      end subroutine

      subroutine no_loop
   10 call MPI_Reduce_local(p(2:), t, 2, m, s, e)
C$    do 20 i = 1, 2
C$ 20 call MPI_Reduce_local(p(2:), t,
*$   &   2, m, s, e)
      if (any(t .ne. [14, 21])) error stop 'lines of OpenMP'
C$omp parallel do num_threads(1)
      do 30 i = 1, 2
   30 call MPI_Reduce_local(p(2:), t, 2, m, s, e)
C$omp end parallel do
      if (any(t .ne. [18, 27])) error stop 'a parallel loop'
      end subroutine
      end module

      program awkward
      use loops
      type point
        integer x, y
      end type
      type(point), target :: points(3)
      points = [(point(i, -i), i = 1, 3)]
      p => points%x
      t = 0
      call MPI_Init(e)
      call shared_end
      call no_loop
      call MPI_Finalize(e)
      print *, 'all is well'
      end
