! The copy of the component would be on the stack, and the request is made in halo.f90.
subroutine exchange(count)
  type point
    integer :: x, y
  end type
  type(point), allocatable :: many(:)
  type(point), save :: points(16)
  integer :: count, request
#ifdef LOCAL_ARRAY
  integer :: work(100)
  call post(work, request)
#endif
#ifdef ALLOCATABLE
  allocate (many(count))
  call post(many%x, request)
#else
  call post(points%x, request)
#endif
end subroutine

program component_through_a_procedure
  use mpi
  integer :: error
  call MPI_Init(error)
  call exchange(16)
  error stop 'the copy went unseen'
end program
