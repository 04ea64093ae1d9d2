! gfortran 12 describes a polymorphic array, whose elements are larger than its declared type,
! just as it does a pointer to a component of a derived type.
module shapes
#if defined(USE_MPI_F08)
  use mpi_f08
#else
  use mpi
#endif
  type point
    integer :: x, y
  end type
  type, extends(point) :: sample
    integer :: z
  end type
  type(sample), target :: samples(3) = [sample(1, 2, 3), sample(4, 5, 6), sample(7, 8, 9)]
  integer :: got(4), error
contains
  subroutine expect(wanted, what)
    integer :: wanted(4)
    character(*) :: what
    if (any(got /= wanted)) error stop what
    got = 0
  end subroutine

  subroutine take_samples(two)
    type(sample) :: two(2)
    got = [two(1)%x, two(1)%y, two(1)%z, two(2)%x]
  end subroutine

  subroutine polymorphic()
    class(point), pointer :: any_points(:)
    type(sample), pointer :: known(:)
    any_points => samples
    select type (any_points)
    type is (sample)
      known => any_points
      call take_samples(any_points)
      call expect([1, 2, 3, 4], 'a selected type, with no MPI involved')
      call MPI_Allreduce(any_points, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
      call expect([1, 2, 3, 4], 'a selected type')
    end select
    call take_samples(known)
    call expect([1, 2, 3, 4], 'a pointer to it, with no MPI involved')
    call MPI_Allreduce(known, got, 4, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
    call expect([1, 2, 3, 4], 'a pointer to it')
  end subroutine
end module

program polymorphic_arrays
  use shapes
  call MPI_Init(error)
  call polymorphic()
  call MPI_Finalize(error)
  print *, 'all is well'
end program
