"""mpifort's checks hold for every kind of program unit, and what they cannot read is refused.

This is a part of unit_sweep.py, in which every pair of unit and trap is tried."""

import itertools
import subprocess

import unit_sweep
from program_units import NAMES, ROUTES, TRAPS, UNITS, Trap, Unit, module, routine
from test_across_sources import DISCARDED, SourcesTest
from test_fortran import OURS

WAYS = list(itertools.product(("-O0", "-O2"), (False, True)))
SENDER = """module posts
use mpi
integer request
contains
subroutine post(values, count)
{dummy}
integer count
call {call}(values, count, {type}, 0, 0, MPI_COMM_SELF, request, i)
{then}
end
function doubled(values)
integer values(:)
integer, allocatable :: doubled(:)
doubled = 2 * values
end
end
use posts
integer, allocatable :: whole(:)
integer got(100)
character(2) :: text = 'ab'
call MPI_Init(i)
whole = [(k, k = 1, 100)]
call post({buffer})
call MPI_Recv(got, 100, {type}, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, i)
call MPI_Wait(request, MPI_STATUS_IGNORE, i)
call MPI_Finalize(i)
print '(a, *(1x, i0))', 'got', got(:2)
end
"""
DEEP = """include 'mpif.h'
integer field(2, 2), request
call MPI_Init(i)
call post(field(1, :), field, request)
call MPI_Send([1, 2], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, i)
call MPI_Wait(request, MPI_STATUS_IGNORE, i)
call MPI_Finalize(i)
end
recursive subroutine descend(row, field, depth)
integer row(2), field(2, 2), depth
if (depth > 0) call descend(field(2, :), field, depth - 1)
end
subroutine post(row, field, request)
include 'mpif.h'
integer row(2), field(2, 2), request
call descend(row, field, 1000)
call MPI_Irecv(row, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)
call MPI_Barrier(MPI_COMM_SELF, i)
end
"""


HARMLESS = """module work
use mpi
type node
type(node), pointer :: next
real, allocatable :: values(:)
end type
type(node), pointer :: head
contains
subroutine push(new)
type(node), pointer :: new
head => new
end
subroutine post(values)
real values(*)
call MPI_Irecv(values, 8, MPI_REAL, 0, 0, MPI_COMM_SELF, j, i)
end
integer function same(k)
integer, value :: k
same = k
end
function bytes(values)
integer values(:)
character bytes(4 * size(values))
bytes = transfer(values, bytes)
end
subroutine link(first, next)
type(node), pointer :: first, next
first%next => next
head => first
end
subroutine adopt(other)
type(node) other
if (associated(head)) call link(head, other%next)
end
subroutine tell(log, text)
character(*) text
external log
call log(text)
end
subroutine step(f, g, t, y)
real y(2)
external g
y(1) = f(t / 2)
call g(y + 1, t + 1, y)
call tell(g, achar(int(t)) // 'x')
end
end
use work
integer got(2)
call adopt(node(null()))
k = 1
!$omp flush acq_rel
!$acc wait
!$ k = k * 1
if (k == 1) then
goto 10
10 end if
got = transfer(bytes([k, same(ishftc(k, 1))]), got)
print '(a, *(1x, i0))', 'got', got
call MPI_Init(i)
call MPI_Finalize(i)
end
"""
CELLS = """use mpi
type cell
integer value
end type
type(cell) :: cells(2, 2) = reshape([cell(1), cell(-1), cell(2), cell(-1)], [2, 2])
integer got(2)
call MPI_Init(i)
call show(cells(1, :))
call MPI_Finalize(i)
print '(a, *(1x, i0))', 'got', got
contains
subroutine show(row)
class(cell){}
{}
end
end
"""


class ProgramUnits(SourcesTest):
    def check(self, cases):
        """Options and the division into sources are taken in turn."""
        for (name, unit, trap), way in zip(cases, itertools.cycle(WAYS), strict=False):
            with self.subTest(name):
                verdict, output = unit_sweep.outcome(
                    unit, trap, trap.buffer, "include 'mpif.h'", *way
                )
                self.assertIn(verdict, ("right", "refused"), output)

    def check_units(self, trap, is_wanted):
        self.check(
            (name, unit, TRAPS[trap])
            for name, unit in UNITS.items()
            if name.split()[-1] not in NAMES[1:] or name == "program main"
            if is_wanted(name, unit)
        )

    def test_a_copy_is_followed_into_every_kind_of_unit(self):
        self.check_units("component", lambda name, unit: True)

    def test_a_component_for_a_class_is_found_in_every_kind_of_call(self):
        # gfortran 12 crashes on an entry with such an argument.
        self.check_units(
            "polymorphic",
            lambda name, unit: not unit.is_interoperable and "entry post" not in unit.library,
        )

    def test_other_traps_are_found_where_the_listing_differs_most_from_the_source(self):
        self.check(
            (f"{name}: {trap}", UNITS[name], TRAPS[trap])
            for name in ("program main", "submodule", "array result", "deferred string result")
            for trap in (
                "row",
                "polymorphic part",
                "real part",
                "pointer to a component",
                "polymorphic pointer to a component",
            )
        )
        self.check(
            (name, UNITS[name], TRAPS[trap])
            for name, trap in (("bind(c)", "row"), ("host", "component for a pointer"))
        )

    def test_an_associate_name_with_gaps_is_refused_for_a_procedure(self):
        unit = UNITS["called with an associate name"]
        traps = "row", "row for an explicit shape", "allocated row", "real part"
        self.check((trap, unit, TRAPS[trap]) for trap in traps)
        for trap, buffer in (
            ("row", "plain"),
            ("allocated row", "plain"),
            ("component", "grid(2, :)"),
        ):
            verdict, output = unit_sweep.outcome(unit, TRAPS[trap], buffer)
            self.assertEqual(verdict, "right", output)

    def test_harmless_lookalikes_and_what_gfortran_cannot_print_are_built(self):
        self.assert_right(HARMLESS, options=["-fopenmp", "-fopenacc", "-foffload=disable"])

    def test_a_source_whose_tree_needs_a_copy_is_still_checked(self):
        text = self.sender("whole + 0, 100", then="if (i == 0) then\ngoto 10\n10 end if")
        self.assert_refused("copy that gfortran discards", text)

    def test_a_scalar_expression_is_refused_behind_a_pointer(self):
        text = self.sender("k + 1, 1", dummy="integer values", call="MPI_Send_init")
        text = text.replace("call post(", "start => post\ncall start(")
        self.assert_refused(
            DISCARDED, text.replace("integer got", "procedure(post), pointer :: start\ninteger got")
        )

    def test_a_row_for_a_polymorphic_array_that_must_be_contiguous(self):
        add = "call MPI_Allreduce(row(1)%value, got, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)"
        for dummy in " row(2)", " row(*)", ", contiguous :: row(:)":
            with self.subTest(dummy):
                self.assert_right_or_refused("pass a contiguous variable", CELLS.format(dummy, add))
        self.assert_right(CELLS.format(" row(:)", "got = [row(1)%value, row(2)%value]"))

    def test_no_name_is_trusted(self):
        kinds = itertools.cycle(("sibling", "binding", "dummy procedure"))
        self.check(
            (name, UNITS[f"{kind} called {name}"], TRAPS["explicit shape"])
            for name, kind in zip(NAMES, kinds, strict=False)
        )

    def test_no_name_is_trusted_if_its_caller_does_not_declare_it(self):
        units = [
            (name, Unit(routine(name) + "---\n" + module(), f"call {name}(@)", options=options))
            for name, options in (("omp_post", ""), ("pow", "-fno-underscoring"))
        ]
        self.check((name, unit, Trap("real(8) d(8)", "points%y")) for name, unit in units)

    def test_an_address_is_followed_on_every_route(self):
        self.check((name, *route) for name, route in ROUTES.items())

    def test_a_plain_array_is_right(self):
        for name in (
            "program main",
            "submodule",
            "array result",
            "external called omp_post",
            "sibling called free",
            "external without underscores",
            "dummy procedure of a host",
        ):
            with self.subTest(name):
                verdict, output = unit_sweep.outcome(UNITS[name], TRAPS["polymorphic"], "plain")
                self.assertEqual(verdict, "right", output)

    def sender(self, buffer, **changes):
        fields = {
            "dummy": "integer values(*)",
            "type": "MPI_INTEGER",
            "call": "MPI_Issend",
            "then": "call MPI_Barrier(MPI_COMM_SELF, i)",
        }
        return SENDER.format(buffer=buffer, **fields | changes)

    def test_a_copy_on_the_heap_is_refused_for_a_procedure_that_sends_it(self):
        for buffer in "whole + 0, 100", "doubled(whole), 100", "pack(whole, .true.), 100":
            with self.subTest(buffer):
                self.assert_refused("copy that gfortran discards", self.sender(buffer))
        self.assert_right(self.sender("whole, 100"))
        self.assert_right(self.sender("whole(1:2) + 0, 2"))

    def test_a_scalar_expression_is_refused_for_a_persistent_request(self):
        start = {"call": "MPI_Send_init", "then": "call MPI_Start(request, i)"}
        self.assert_refused(DISCARDED, self.sender("k + 1, 1", dummy="integer values", **start))
        text = {"dummy": "character(*) values", "type": "MPI_CHARACTER"}
        self.assert_refused(DISCARDED, self.sender("text // 'c', 3", **start, **text))

    def test_a_packed_copy_is_watched_however_many_others_there_are(self):
        self.assert_ends_for_a_lost_copy("MPI_Irecv", self.build(OURS, *self.sources([DEEP])))

    def test_a_listing_that_cannot_be_read_is_refused(self):
        (source,) = self.sources([self.sender("whole + 0, 100")])
        odd = self.scratch / "odd]name.f90"
        odd.write_text(source.read_text())
        for arguments in [source, "-fdump-tree-original-raw"], [odd]:
            with self.subTest(arguments):
                result = subprocess.run(
                    [OURS, "-c", *arguments], cwd=self.scratch, capture_output=True, text=True
                )
                self.assertNotEqual(result.returncode, 0)
                self.assertIn("mpifort: ", result.stderr)
