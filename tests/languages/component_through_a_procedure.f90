! The copy of the component is on the stack, and the request is made in halo.f90.
program component_through_a_procedure
  use mpi
  type point
    integer :: x, y
  end type
  type(point) :: points(16)
  integer :: request, error
  call MPI_Init(error)
  call post(points%x, request)
  error stop 'the copy went unseen'
end program
