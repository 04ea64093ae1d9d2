C     Each call is on a section of a pointer to a component, and so is
C     right only if it has been edited.
#define SUM_UP(A) \
      call MPI_Reduce_local(A, t, 2, m, s, e); e = 0
      subroutine statements(p, none, i)
      include 'mpif.h'
      integer, pointer :: p(:), none(:)
      integer t(2), e, m, s
      parameter (m = MPI_INTEGER, s = MPI_SUM)
      t = 0
      if (associated(none)) call MPI_Reduce_local(none(i:),t,2,m,s,e)
      if (i .gt. 0)                                                     SEQ00010
     &   call MPI_Reduce_local(p(i                                      SEQ'0020
C     A comment
     &   :), t, 2, m, s, e)                                             SEQ00030
      if (any(t .ne. [2, 3])) error stop 'a continued IF'
      go to 10
      error stop 'a jump'
10	if (i .gt. len(';')) call MPI_Reduce_local(p(i:),
	1 t, 2, m, s, e); t = t + 1
      if (any(t .ne. [5, 7])) error stop 'a label and tabs'
      t = 0; call MPI_Reduce_local(p(i:), t, 2, m, s, e); t = -t ! it's
      if (any(t .ne. [-2, -3])) error stop 'a shared line'
      call MPI_Reduce_local(p(i:),t,2,m,s,e); call MPI_Bcast(t(i:),
     &   1, m, 0, MPI_COMM_SELF, e)
      if (any(t .ne. 0)) error stop 'two calls on a line'
C     These implicit variables first appear in an edited call.
      call MPI_Isend(p(i:), 2, m, 0, 0, MPI_COMM_SELF, irequest, ier)
      call MPI_Recv(t, 2, m, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, e)
      if (irequest .eq. MPI_REQUEST_NULL) error stop 'no request'
      call MPI_Wait(irequest, MPI_STATUS_IGNORE, e)
      if (any(t .ne. [2, 3])) error stop 'a request'
      SUM_UP(p(i:))
      if (any(t .ne. [4, 6])) error stop 'a macro'
C$omp parallel num_threads(1)
      call MPI_Reduce_local(p(i:), t, 2, m, s, e)
      t = -t
C$omp end parallel
      if (any(t .ne. [-6, -9])) error stop 'a parallel region'
C     This one appears in no other statement before its value is used.
      call MPI_Allreduce(p(i:), isum, 1, m, s, MPI_COMM_SELF, e)
      call MPI_Allgather(p(i:), isum+0, m, t, 2, m, MPI_COMM_SELF, e)
      if (any(t .ne. [2, 3])) error stop 'an implicit variable'
C     These two must still end their loops.
      t = 0
      do 20 j = 1, 3
   20 call MPI_Reduce_local(p(i-1:), t, 2, m, s, e)
      do 30 j = 1, 3
   30 if (j .gt. 1) call MPI_Reduce_local(p(i-1:), t, 2, m, s, e)
      if (any(t .ne. [5, 10])) error stop 'a labelled loop'
      end

      program edited
      interface
        subroutine statements(p, none, i)
        integer, pointer :: p(:), none(:)
        end
      end interface
      type point
        integer x, y
      end type
      type(point), target :: points(3)
      integer, pointer :: p(:), none(:) => null()
      points = [(point(i, -i), i = 1, 3)]
      p => points%x
      call MPI_Init(ierror)
      call statements(p, none, 2)
      call MPI_Finalize(ierror)
      print *, 'all is well'
      end
