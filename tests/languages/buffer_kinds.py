"""Writes small Fortran programs that each pass one kind of buffer, in one of the three interfaces.

A buffer holds the twelve bytes of the integers 2, 3 and 4. The program sends it. If it is a
variable, the program then receives into it, and checks that its neighbours have not changed."""

from dataclasses import dataclass

EXPRESSION, VARIABLE, CONTIGUOUS = range(
    3
)  # a contiguous variable also suits a nonblocking receive
INTERFACES = {
    "mpif.h": "implicit none\ninclude 'mpif.h'",
    "mpi": "use mpi\nimplicit none",
    "mpi_f08": "use mpi_f08\nimplicit none",
}


@dataclass
class Kind:
    buffer: str
    use: int = VARIABLE
    shared: str = ""  # declarations in the module
    setup: str = ""  # statements of the main program, which the compiler cannot see from the call
    local: str = ""  # declarations and statements before the call
    associate: str = ""
    actual: str = ""  # for the dummy argument d


FROM_0 = "allocate(a(0:2)); a(:) = [2, 3, 4]"
ALLOCATABLE, POINTER = "integer, allocatable :: a(:)", "integer, pointer, contiguous :: a(:)"
STRINGS = "transfer([1, 2, 3, 4], ['abcd'])"
LOCAL_STRINGS = f"character(:), allocatable :: names(:)\nnames = {STRINGS}"

# These must work.
ORDINARY = {
    "a whole array": Kind("a", CONTIGUOUS, "integer :: a(3) = [2, 3, 4]"),
    "an allocatable array from 0": Kind("a", CONTIGUOUS, ALLOCATABLE, FROM_0),
    "an allocatable component from 0": Kind(
        "held%a", CONTIGUOUS, setup=FROM_0.replace("a(", "held%a(")
    ),
    "a contiguous pointer from 0": Kind("a", CONTIGUOUS, POINTER, FROM_0),
    "a section of such a pointer": Kind(
        "a(1:3)", CONTIGUOUS, POINTER, "allocate(a(0:4)); a(:) = [1, 2, 3, 4, 5]"
    ),
    "a local contiguous pointer": Kind(
        "q", CONTIGUOUS, local="integer, pointer, contiguous :: q(:, :)\nq => column(:, :)"
    ),
    "one that is saved": Kind(
        "q", CONTIGUOUS, local="integer, pointer, contiguous, save :: q(:, :)\nq => column"
    ),
    "a name for an allocatable array": Kind("r", CONTIGUOUS, ALLOCATABLE, FROM_0, associate="a"),
    "a section of that name": Kind("r(0:2)", CONTIGUOUS, ALLOCATABLE, FROM_0, associate="a"),
    "a pointer that is a component": Kind(
        "held%p(two:)", CONTIGUOUS, setup="allocate(held%p(4)); held%p = points%x"
    ),
    "a name for a column": Kind("r", CONTIGUOUS, associate="column(:, two - 1)"),
    "a function's pointer from 0": Kind("from_0(column)", CONTIGUOUS),
    "a function's pointer into the heap": Kind("from_0(a)", CONTIGUOUS, POINTER, FROM_0),
    "a row": Kind("rows(1, :)"),
    "a pointer to a row": Kind("p", setup="p => rows(1, :)"),
    "a dummy argument that is a row": Kind("d", local="integer :: d(:)", actual="rows(1, :)"),
    "an optional one": Kind("d(:)", local="integer, optional :: d(:)", actual="rows(1, :)"),
    "a component": Kind("points(2:)%x"),
    "a section of a pointer of a derived type": Kind(
        "cells(two:)", setup="allocate(cells(4)); cells%x = points%x"
    ),
    "strings of deferred length": Kind(
        "held%names", setup=f"held%names = {STRINGS.replace('1, ', '')}"
    ),
    "one string of deferred length": Kind(
        "text",
        CONTIGUOUS,
        "character(:), allocatable :: text",
        "text = transfer([2, 3, 4], 'twelve bytes')",
    ),
    "a transpose": Kind("transpose(column)", EXPRESSION),
    "a transposed component in parentheses": Kind("(transpose(grid%x))", EXPRESSION),
}

# Some version of gfortran passes these wrongly, also without MPI. They must work or be refused.
TRAPS = {
    "a pointer to a component": Kind("p", setup="p => points(2:)%x"),
    "a section of one": Kind("p(2:)", setup="p => points%x"),
    "a section of one that begins below 1": Kind("p(0:)", setup="p(-1:) => points%x"),
    "one that is a component": Kind("held%p", setup="held%p => points(2:)%x"),
    "a section of one that is a component": Kind("held%p(two:)", setup="held%p => points%x"),
    "one that has it from another": Kind("held%p", setup="p => points(2:)%x; held%p => p"),
    "one that has it from a section": Kind("held%p", setup="p => points%x; held%p => p(2:)"),
    "a pointer to a component of a derived type": Kind("cells", setup="cells => points(2:)%cell"),
    "a section of that": Kind("cells(two:)", setup="cells => points%cell"),
    "a function that returns that": Kind("last_cells()"),
    "a name for a row": Kind("r", associate="rows(1, :)"),
    "a name with a stride that varies": Kind(
        "r", shared="integer :: a(5) = [2, 0, 3, 0, 4]", associate="a(::two)"
    ),
    "a name of two dimensions": Kind("r", associate="rows(1:1, :)"),
    "a section of a name for a row": Kind("r(1:3)", associate="rows(1, :)"),
    "a name for a pointer to a row": Kind("r", setup="held%p => rows(1, :)", associate="held%p"),
    "a name for a dummy argument": Kind(
        "r", local="integer :: d(:)", associate="d", actual="rows(1, :)"
    ),
    "a name for a component": Kind("r", associate="points(2:)%x"),
    "a name for a pointer to a component": Kind("r", setup="p => points(2:)%x", associate="p"),
    "a transposed component": Kind("transpose(grid%x)", EXPRESSION),
    "a section of local strings": Kind("names(2:)", local=LOCAL_STRINGS),
    "such a section whose start varies": Kind("names(two:)", local=LOCAL_STRINGS),
    "a section of a component's strings": Kind("held%names(two:)", setup=f"held%names = {STRINGS}"),
    "a polymorphic pointer": Kind("extended", setup="extended => triples"),
    "one that is a dummy argument": Kind(
        "d", setup="extended => triples", local="class(cell), pointer :: d(:)", actual="extended"
    ),
    "strings of any class": Kind(
        "anything(2:)",
        shared="class(*), pointer :: anything(:)\ncharacter(4), target :: a(4)",
        setup=f"a = {STRINGS}; anything => a",
    ),
}
NEED_AN_INTERFACE = "a polymorphic pointer", "one that is a dummy argument", "strings of any class"


def program(kind, interface):
    def exchange(sent, received):
        rest = "MPI_COMM_SELF, MPI_STATUS_IGNORE, error"
        return f"call MPI_Sendrecv({sent}, {message}, &\n{received}, {message}, {rest})"

    def expect(values):
        sending = exchange(kind.buffer, "got")
        return f"got = 0\n{sending}\nif (any(got /= {values})) error stop 'other data'"

    message = "3, MPI_INTEGER, 0, 0"
    steps = [expect("[2, 3, 4]")]
    if kind.use >= VARIABLE:
        steps += [
            exchange("[7, 8, 9]", kind.buffer),
            expect("[7, 8, 9]"),
            "if (any(points%y /= -1) .or. any(rows(2, :) /= 0)) error stop 'a neighbour'",
        ]
    if kind.use == CONTIGUOUS:
        steps += [
            f"call MPI_Irecv({kind.buffer}, {message}, MPI_COMM_SELF, request, error)",
            f"call MPI_Send([5, 6, 7], {message}, MPI_COMM_SELF, error)",
            "call MPI_Wait(request, MPI_STATUS_IGNORE, error)",
            expect("[5, 6, 7]"),
        ]
    if kind.associate:
        steps = [f"associate (r => {kind.associate})", *steps, "end associate"]
    calls = "\n".join(steps)
    return f"""module buffers
{INTERFACES[interface]}
type cell
  integer :: x
end type
type, extends(cell) :: point
  integer :: y
end type
type, extends(point) :: triple
  integer :: z
end type
type holder
  integer, allocatable :: a(:)
  integer, pointer :: p(:)
  character(:), allocatable :: names(:)
end type
type(point), target :: points(4) = [point(1, -1), point(2, -1), point(3, -1), point(4, -1)]
type(point) :: grid(1, 3)
type(triple), target :: triples(1) = triple(2, 3, 4)
type(cell), pointer :: cells(:)
class(cell), pointer :: extended(:)
type(holder) :: held
integer, pointer :: p(:)
integer, target :: rows(2, 3) = reshape([2, 0, 3, 0, 4, 0], [2, 3])
integer, target :: column(3, 1) = reshape([2, 3, 4], [3, 1])
integer :: error, got(3), two = 2
{"type(MPI_Request)" if interface == "mpi_f08" else "integer"} :: request
{kind.shared}
contains
function from_0(array)
  integer, target :: array(3)
  integer, pointer, contiguous :: from_0(:)
  from_0(0:) => array
end function
function last_cells()
  type(cell), pointer :: last_cells(:)
  last_cells => points(2:)%cell
end function
subroutine use_buffer({"d" if kind.actual else ""})
{kind.local}
{calls}
end subroutine
end module
use buffers
call MPI_Init(error)
grid(1, :) = points(2:)
{kind.setup}
call use_buffer({kind.actual})
call MPI_Finalize(error)
print *, 'all is well'
end
"""
