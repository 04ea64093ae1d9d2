c     Fortran 77 as old codes have it: mpif.h, MPI-1's names, and one
c     routine called with buffers of several types.
      program old
      implicit none
      include 'mpif.h'
      integer world, traces, length
      parameter (world = MPI_COMM_WORLD, traces = 20, length = 1000)
      integer rank, ranks, left, right, ierr, i, tag, total, key, value
      integer status(MPI_STATUS_SIZE), sends(traces)
      real sent(length, traces), trace(length)
      double precision start
      logical found

      call MPI_INIT(ierr)
      start = MPI_WTIME()
      call MPI_COMM_RANK(world, rank, ierr)
      call MPI_COMM_SIZE(world, ranks, ierr)
      left = mod(rank + ranks - 1, ranks)
      right = mod(rank + 1, ranks)

      do tag = 1, traces
        do i = 1, length
          sent(i, tag) = i + 1000 * tag + 100000 * rank
        end do
        call MPI_ISEND(sent(1, tag), length, MPI_REAL, right, tag,
     &                 world, sends(tag), ierr)
      end do
      do tag = traces, 1, -1
        call MPI_RECV(trace, length, MPI_REAL, left, tag, world,
     &                status, ierr)
        do i = 1, length
          if (trace(i) .ne. i + 1000 * tag + 100000 * left) stop 1
        end do
      end do
      call MPI_WAITALL(traces, sends, MPI_STATUSES_IGNORE, ierr)

      call MPI_ALLREDUCE(1, total, 1, MPI_INTEGER, MPI_SUM, world, ierr)
      call MPI_ALLREDUCE(2.0, trace, 1, MPI_REAL, MPI_SUM, world, ierr)
      if (total .ne. ranks .or. trace(1) .ne. 2 * ranks) stop 2

      call MPI_ATTR_GET(world, MPI_IO, value, found, ierr)
      if (.not. found .or. value .ne. MPI_ANY_SOURCE) stop 3
      call MPI_KEYVAL_CREATE(MPI_NULL_COPY_FN, MPI_NULL_DELETE_FN, key,
     &                       0, ierr)
      call MPI_ATTR_PUT(world, key, -17, ierr)
      call MPI_ATTR_GET(world, key, value, found, ierr)
      if (.not. found .or. value .ne. -17) stop 4

      if (MPI_WTIME() .lt. start) stop 5
      call MPI_FINALIZE(ierr)
      print '(a)', 'all is well'
      end
