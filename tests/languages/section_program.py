"""Writes a Fortran program that gives each kind of array section to each call that takes a buffer.

Every call is made twice: with contiguous copies, and with the sections. The results must be equal,
and nothing outside the section may change. In a call, {s} is what it sends and {r} what it receives,
each of n elements. k is one rank's share of that."""

import re

BLOCKING, NONBLOCKING, PERSISTENT = range(3)

# What is sent, what is received, and the last kind of call that the pair suits. The compiler passes
# a temporary for a component, so a request cannot receive into one.
SECTIONS = [
    *((f"a{part}", f"b{part}", PERSISTENT) for part in (
        "(2, :, 3)", "(2, :, :)", "(:, 2, :)", "(2, 2:5, 2:9)", "(1:31:3, 2:9:2, 4)",
        "(32:1:-1, 3:4, 1)", "(2:2, 7:1:-2, :)", "(:31, :, :)", "(:, :, 5)")),
    ("a(:, 3, 2:5)", "b(4, 32:1:-1, 1:8:2)", PERSISTENT),
    ("from_view", "into_view", PERSISTENT),
    ("from%y", "into%y", BLOCKING),
    ("from%y", "rows(2, :)", NONBLOCKING),
    ("a(:, :, :20) + 1", "rows(1, :)", NONBLOCKING),
]

WAIT = "Wait(request, status)"
TO_RIGHT, FROM_LEFT = "right, 0, world", "left, 0, world"
COLLECTIVES = [
    "Bcast({r}, n, int, 1, world)",
    "Bcast({r}, 2, gaps, 1, world)",
    "Gather({s}, k, int, {r}, k, int, 1, world)",
    "Gatherv({s}, short, int, {r}, counts, places, int, 1, world)",
    "Scatter({s}, k, int, {r}, k, int, 1, world)",
    "Scatterv({s}, counts, places, int, {r}, short, int, 1, world)",
    "Allgather({s}, k, int, {r}, k, int, world)",
    "Allgather(MPI_IN_PLACE, k, int, {r}, k, int, world)",
    "Allgatherv({s}, short, int, {r}, counts, places, int, world)",
    "Alltoall({s}, k, int, {r}, k, int, world)",
    "Alltoall({s}, 1, gaps, {r}, 1, gaps, world)",
    "Alltoallv({s}, counts, places, int, {r}, counts, places, int, world)",
    "Alltoallw({s}, counts, byte_places, types, {r}, counts, byte_places, types, world)",
    "Reduce({s}, {r}, n, int, MPI_SUM, 1, world)",
    "Allreduce({s}, {r}, n, int, MPI_SUM, world)",
    "Allreduce(MPI_IN_PLACE, {r}, n, int, MPI_SUM, world)",
    "Reduce_scatter({s}, {r}, counts, int, MPI_SUM, world)",
    "Reduce_scatter_block({s}, {r}, k, int, MPI_SUM, world)",
    "Scan({s}, {r}, n, int, MPI_SUM, world)",
    "Exscan({s}, {r}, n, int, MPI_SUM, world)",
    "Neighbor_allgather({s}, k, int, {r}, k, int, ring)",
    "Neighbor_allgatherv({s}, short, int, {r}, counts, places, int, ring)",
    "Neighbor_alltoall({s}, k, int, {r}, k, int, ring)",
    "Neighbor_alltoallv({s}, counts, places, int, {r}, counts, places, int, ring)",
    "Neighbor_alltoallw({s}, counts, wide_places, types, {r}, counts, wide_places, types, ring)",
]


def exchanges():
    """Yields each case: its kind and its steps. A step in lower case is not a call of MPI's."""
    posted = [f"Irecv(inbox, n, int, {FROM_LEFT}, other)", "Barrier(world)"]
    arrived = ["Wait(other, status)", "result = inbox(:n)"]
    twice = ["Start(request)", WAIT, "change()", "Start(request)", WAIT, "Request_free(request)"]
    for mode in ("", "s", "r", "b"):
        send, arguments = f"{mode}send".capitalize(), f"{{s}}, n, int, {TO_RIGHT}"
        yield BLOCKING, [*posted, f"{send}({arguments})", *arrived]
        yield NONBLOCKING, [*posted, f"I{mode}send({arguments}, request)", "scribble()", WAIT, *arrived]
        yield PERSISTENT, [f"{send}_init({arguments}, request)", "change()", *posted, "Start(request)",
                           WAIT, *arrived, "Request_free(request)"]
    # The receive comes late, so that the data is read after the call has returned.
    yield NONBLOCKING, [f"Isend({{s}}, n, int, {TO_RIGHT}, request)", "scribble()", "Barrier(world)",
                        f"Irecv({{r}}, n, int, {FROM_LEFT}, other)", "Wait(other, status)", WAIT]
    sent, arguments = f"Isend(outbox, n, int, {TO_RIGHT}, other)", "{r}, n, int"
    probed, done = f"Mprobe({FROM_LEFT}, message, status)", "Wait(other, status)"
    yield BLOCKING, [sent, f"Recv({arguments}, {FROM_LEFT}, status)", done]
    yield BLOCKING, [sent, probed, f"Mrecv({arguments}, message, status)", done]
    yield NONBLOCKING, [f"Irecv({arguments}, {FROM_LEFT}, request)", "Barrier(world)", sent, WAIT, done]
    yield NONBLOCKING, [sent, probed, f"Imrecv({arguments}, message, request)", WAIT, done]
    yield PERSISTENT, [f"Recv_init({arguments}, {FROM_LEFT}, request)", "Start(request)", sent, WAIT, done,
                       "Request_free(request)"]
    # A freed receive is known to be done when a later message has arrived.
    yield NONBLOCKING, [f"Irecv({{r}}, k, int, {FROM_LEFT}, request)", "Request_free(request)",
                        f"Ssend(outbox, 3, int, {TO_RIGHT})",
                        f"Sendrecv(outbox, 1, int, right, 0, inbox, 1, int, {FROM_LEFT}, status)"]
    for amount in ("n, int", "short, int", "k, MPI_2INTEGER", "2, gaps", "0, int"):
        for call in (f"Sendrecv({{s}}, {amount}, right, 0, {{r}}, {amount}, {FROM_LEFT}",
                     f"Sendrecv_replace({{r}}, {amount}, right, 0, {FROM_LEFT}"):
            yield BLOCKING, [f"{call}, status)"]
            yield NONBLOCKING, [f"Is{call[1:]}, request)", WAIT]
    for call in COLLECTIVES:
        yield BLOCKING, [call]
        yield NONBLOCKING, [f"I{call[0].lower()}{call[1:-1]}, request)", "scribble()", WAIT]
        yield PERSISTENT, [f"{call[:-1].replace('(', '_init(', 1)}, MPI_INFO_NULL, request)", *twice]
    yield BLOCKING, ["Reduce_local({s}, {r}, n, int, MPI_SUM)"]
    yield BLOCKING, ["Pack({s}, k, int, {r}, 4 * n, position, world)"]
    yield BLOCKING, ["Unpack({s}, 4 * n, position, {r}, k, int, world)"]
    yield BLOCKING, ["Pack_external('external32', {s}, k, int, {r}, 4_8 * n, wide_position)"]
    yield BLOCKING, ["Unpack_external('external32', {s}, 4_8 * n, wide_position, {r}, k, int)"]


def file_accesses():
    """Each rank has a file of its own, in external32."""
    rewind = ["File_seek(file, 0_8, MPI_SEEK_SET)", "File_seek_shared(file, 0_8, MPI_SEEK_SET)"]
    for verb, buffer, before, after in (
            ("write", "{s}", rewind, ["File_read_at(file, 0_8, inbox, length, int, status)", "result = inbox(:n)"]),
            ("read", "{r}", ["File_write_at(file, 0_8, outbox, length, int, status)", *rewind], [])):
        for form in ("", "_all", "_at", "_at_all", "_shared", "_ordered"):
            arguments = f"file, {'0_8, ' if '_at' in form else ''}{buffer}, length, int"
            yield BLOCKING, [*before, f"File_{verb}{form}({arguments}, status)", *after]
            if form != "_ordered":
                yield NONBLOCKING, [*before, f"File_i{verb}{form}({arguments}, request)", "scribble()", WAIT, *after]
            if form.endswith(("_all", "_ordered")):
                yield BLOCKING, [*before, f"File_{verb}{form}_begin({arguments})",
                                 f"File_{verb}{form}_end(file, {buffer}, status)", *after]


CASES = [*exchanges(), *file_accesses()]


def statements(steps, sent, received):
    for step in steps:
        step = step.format(s=sent, r=received)
        if step[0].isupper():
            yield f"call MPI_{step[:-1]}, error); call succeeded()"
        else:
            yield step if "=" in step else f"call {step}"


def procedure_for(number, sent, received, last_kind):
    yield f"subroutine section_{number}()"
    yield f"call measure(size({sent}))"
    for index, (kind, steps) in enumerate(CASES):
        if kind <= last_kind:
            name = ", ".join(re.match(r"\w+", step)[0] for step in steps if "{" in step)
            yield from (f"call begin(); call copy_{index}(); call turn()", *statements(steps, sent, received),
                        f"call judge('{name} (case {index}) from {sent} into {received}')")
    yield f"""contains
subroutine begin()
  call reset(); copy_in = [{sent}]; copy_out = [{received}]; original = copy_out
end subroutine
subroutine turn()
  wanted = result; call reset()
end subroutine
subroutine judge(what)
  character(*) :: what
  logical :: same
  same = all([{received}] == copy_out) .and. all(result == wanted)
  {received} = reshape(original, shape({received})) + 0  ! gfortran's reshape cannot write to a view
  call record(same, what)
end subroutine
end subroutine"""


def program(module, large_counts=False):
    def handle(kind):
        return f"type(MPI_{kind})" if module == "mpi_f08" else "integer"

    count = "integer(8)" if large_counts else "integer"
    status = "type(MPI_Status) :: status" if module == "mpi_f08" else "integer :: status(MPI_STATUS_SIZE)"
    lines = [f"""module cases
use {module}
implicit none
type point
  integer :: x, y
end type
integer, parameter :: most = 32768, points = 20480
integer, target, asynchronous :: a(32, 32, 32), rows(2, points), inbox(most), outbox(most)
integer, allocatable, target, asynchronous :: b(:, :, :), copy_in(:), copy_out(:)
type(point), allocatable, target :: from(:), into(:)
integer, pointer :: from_view(:), into_view(:)
integer, allocatable :: original(:), result(:), wanted(:)
integer :: pattern(most), rank, ranks, left, right, error, length, shift, wrong = 0, total = 0
{count} :: n, k, short, position, counts(3), places(3), byte_places(3)
integer(8) :: wide_places(3), wide_position
{handle('Comm')} :: world, ring
{handle('Datatype')} :: int, gaps, types(3)
{handle('Request')} :: request, other
{handle('Message')} :: message
{handle('File')} :: file
{status}
contains
subroutine succeeded()
  if (error /= MPI_SUCCESS) error stop 'a call failed'
end subroutine
subroutine measure(elements)
  integer :: elements
  n = elements; length = elements; k = n / 3; short = k - 1; counts = short
  places = [2 * k, 0 * k, k]; byte_places = 4 * places; wide_places = byte_places
end subroutine
subroutine reset()
  a = reshape(pattern, shape(a)); b = -a; rows(1, :) = -1; rows(2, :) = -2
  from%x = 7; from%y = pattern(:points); into%x = -7; into%y = -pattern(:points)
  outbox = 3 * pattern; inbox = 0; result = [0]; position = 0; wide_position = 0; shift = 0
end subroutine
! Between two starts of a persistent request.
subroutine change()
  shift = 5; a = a + shift; from%y = from%y + shift
  copy_in = copy_in + shift
end subroutine
! Over the memory that a temporary had.
subroutine scribble()
  integer, allocatable, volatile :: heap(:)
  allocate(heap(n), source=-9)
end subroutine
subroutine record(same, what)
  logical :: same
  character(*) :: what
  total = total + 1
  if (same .and. all([a] == pattern + shift) .and. all([b] == -pattern) .and. all(rows(1, :) == -1) .and. &
      all(rows(2, :) == -2) .and. all(from%x == 7) .and. all(from%y == pattern(:points) + shift) .and. &
      all(into%x == -7) .and. all(into%y == -pattern(:points))) return
  wrong = wrong + 1
  print '(a, i0, 2a)', 'rank ', rank, ': wrong ', what
end subroutine
! The last face is wanted first, so a small pool must overflow.
subroutine overflow()
  {handle('Request')} :: requests(32)
  integer :: face
  call reset()
  do face = 1, 32
    call MPI_Isend(a(face, :, :), 1024, int, right, face, world, requests(face), error)
  end do
  do face = 32, 1, -1
    call MPI_Recv(b(face, :, :), 1024, int, left, face, world, status, error)
  end do
  call MPI_Waitall(32, requests, MPI_STATUSES_IGNORE, error)
  b = -(b + 100000 * (rank - left))
  call record(.true., 'faces')
end subroutine"""]
    cases = []
    for index, (_, steps) in enumerate(CASES):
        cases += [f"subroutine copy_{index}()", *statements(steps, "copy_in", "copy_out"), "end subroutine"]
    for number, section in enumerate(SECTIONS):
        cases += procedure_for(number, *section)
    for line in "\n".join(cases).splitlines():
        lines.append(re.sub(r"(?<=, )(\d)(?=, (int|gaps),)", r"\1_8", line) if large_counts else line)
    lines.append("""end module
program sections
use cases
implicit none
integer :: i
integer, allocatable :: attached(:)
call MPI_Init(error)
world = MPI_COMM_WORLD; int = MPI_INTEGER; types = int
call MPI_Comm_rank(world, rank, error)
call MPI_Comm_size(world, ranks, error)
if (ranks /= 3) error stop 'three ranks, please'
call MPI_Cart_create(world, 1, [3], [.true.], .false., ring, error)
call MPI_Cart_shift(ring, 0, 1, left, right, error)
call MPI_Type_vector(3, 2, 3, int, gaps, error)
call MPI_Type_commit(gaps, error)
call MPI_File_open(MPI_COMM_SELF, 'file' // achar(48 + rank), MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, &
                   file, error)
call MPI_File_set_view(file, 0_8, int, int, 'external32', MPI_INFO_NULL, error)
allocate(b(32, 32, 32), from(points), into(points), attached(16 * most))
call MPI_Buffer_attach(attached, 4 * size(attached), error)
from_view => a(3, :, 7); into_view => rows(2, 64:1:-2)
pattern = [(100000 * rank + i, i = 1, most)]
call overflow()""")
    lines += [f"call section_{number}()" for number in range(len(SECTIONS))]
    lines.append("""call MPI_File_close(file, error)
call MPI_Finalize(error)
print '(i0, " of ", i0, " cases are wrong")', wrong, total
end program""")
    return "\n".join(lines) + "\n"
