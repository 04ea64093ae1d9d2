C     As associated_sections.F90, in fixed form.
      PROGRAM ROW
      INCLUDE 'mpif.h'
      INTEGER A(2,2), GOT(2)
      DATA A /1, 2, 3, 4/
      CALL MPI_INIT(IERR)
      ASSOCIATE (R => A(1,:))
      GOT = 0; CALL MPI_ALLREDUCE(R, GOT, 2,
C     A comment
     &   MPI_INTEGER, MPI_SUM,
     !   MPI_COMM_SELF, IERR)
      END ASSOCIATE
      IF (GOT(2) .NE. 3) STOP 1
      CALL MPI_FINALIZE(IERR)
      PRINT *, 'all is well'
      END
