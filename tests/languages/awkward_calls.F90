! Each call is on a section of a pointer to a component, and so is right only if it has been edited.
#ifndef REFERENCE
#define REFERENCE(x) x
#endif
module awkward
#if defined(USE_MPI_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#else
  include 'mpif.h'
#endif
  type shot
    integer, pointer :: p(:)
  end type
  integer, pointer :: p(:)
  integer :: got(2) = 0, calls = 0, error
contains
  subroutine expect(wanted, what)
    integer :: wanted(2)
    character(*) :: what
    if (any(got /= wanted)) error stop what
    got = 0
  end subroutine

  integer function next()
    calls = calls + 1
    next = calls
  end function

  integer function twice(f, result)
    procedure(next) :: f
    integer :: result
    result = 7
    twice = 2 + 0 * f()
  end function

  subroutine names_with_dollars(rows)
    integer :: rows(:, :)
    integer, pointer :: p$1(:)
    associate (row$1 => rows(1, :))
      call MPI_Reduce_local(row$1, got, 2, MPI_INTEGER, MPI_SUM, error)
      call expect([1, 3], 'an associate name')
    end associate
    p$1 => p
    call MPI_Reduce_local(p$1(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'a pointer')
  end subroutine

  subroutine odd_arguments
    integer :: errors(2)
    call MPI_Reduce_local(p(2:), got, twice(next, implicit), MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'a procedure')
    call MPI_Reduce_local(p(2:), got, implicit - 5, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'an implicit variable beside it')
#if !defined(USE_MPI_F08)
    errors = 1
    call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM, errors)
    call expect([2, 3], 'an array for the error code')
    if (any(errors /= [0, 1])) error stop 'the error code'
#endif
  end subroutine

  subroutine held_pointers(shots, any_shots, order)
    type(shot) :: shots(:)
    class(shot), optional :: any_shots(:)
    integer :: order(:)
    integer, pointer :: wingspan(:)
    wingspan => p
    call MPI_Reduce_local(wingspan(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], "a name with a word of the compiler's")
    calls = 0
    call MPI_Reduce_local(shots(next())%p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'a function')
    if (calls /= 1) error stop 'the function was not called once'
    call MPI_Reduce_local(any_shots(order(1))%p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'a polymorphic array')
    call MPI_Reduce_local(shots(order(1))%p(2:2), shots( &
                          order(2))%p(3:3), 1, MPI_INTEGER, MPI_SUM, error)
    if (any(p /= [1, 2, 5])) error stop 'two buffers'
    call MPI_Reduce_local(shots(len('a'))%p(1:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([1, 2], 'a string')
  end subroutine

  subroutine labelled_loops
    do 10 i = 1, 2
      do 10, j = 1, 3
        if (j == 2) go to 10
        got = got + 100
10  call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([412, 418], 'two loops')
    i = 0; do 20 while (got(1) <= 4)
      i = i + 1
20  if (i > 1) call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM, error); i = -i
    if (i /= -4) error stop 'the statement after the loop'
    call expect([6, 9], 'a condition')
  end subroutine

  subroutine conditional_lines
    !$ call MPI_Reduce_local(p(2:), got, 2, &
    !$& MPI_INTEGER, MPI_SUM, error)
#ifdef _OPENMP
    call expect([2, 3], 'a line of OpenMP')
#endif
    call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'the line after it')
  end subroutine

  subroutine long_lines
    call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)                                                               ; error stop
    call expect([2, 3], 'text beyond the margin')
                                                                   call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'a full line')
  end subroutine

  subroutine in_a_polymorphic_pointer(shots, order)
    class(shot), pointer, intent(in) :: shots(:)
    integer :: order(:)
    call MPI_Reduce_local(shots(order(1))%p(2:), got, 2, MPI_INTEGER, MPI_SUM, error)
    call expect([2, 3], 'other elements were sent')
  end subroutine

  subroutine by_reference
    call MPI_Reduce_local(p(2:), got, 2, MPI_INTEGER, MPI_SUM, REFERENCE(error))
    call expect([2, 3], 'a call that is not edited')
  end subroutine
end module

program awkward_calls
  use awkward
  type point
    integer :: x, y
  end type
  type(point), target :: points(3) = [point(1, -1), point(2, -2), point(3, -3)]
  type(shot), target :: shots(2)
  class(shot), pointer :: any_shots(:)
  character(32) :: name
  call get_command_argument(1, name)
  call MPI_Init(error)
  p => points%x
  shots = shot(p)
  select case (name)
  case ('names_with_dollars')
    call names_with_dollars(reshape([1, 2, 3, 4], [2, 2]))
  case ('odd_arguments')
    call odd_arguments
  case ('held_pointers')
    call held_pointers(shots, shots, [2, 1])
  case ('labelled_loops')
    call labelled_loops
  case ('conditional_lines')
    call conditional_lines
  case ('long_lines')
    call long_lines
  case ('in_a_polymorphic_pointer')
    any_shots => shots
    call in_a_polymorphic_pointer(any_shots, [2, 1])
  case ('by_reference')
    call by_reference
  case default
    error stop 'no such case'
  end select
  call MPI_Finalize(error)
  print *, 'all is well'
end program
