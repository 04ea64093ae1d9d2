"""The optimiser keeps no buffer in a register while MPI may use it, though none is ASYNCHRONOUS."""

from test_across_sources import SourcesTest
from test_fortran import OURS

VARIABLES = {
    "array": ("integer b(2)", "b", "b(1)"),
    "element": ("integer b(2000)", "b(7)", "b(7)"),
    "section": ("integer b(2, 2)", "b(:, 2)", "b(1, 2)"),
    "scalar": ("integer b", "b", "b"),
    "component": ("type t\ninteger v(2)\nend type\ntype(t) b", "b%v", "b%v(1)"),
    "allocatable": ("integer, allocatable :: b(:)\nallocate (b(2))", "b", "b(1)"),
    "automatic": ("integer b(rounds)", "b", "b(1)"),
    "saved": ("integer, save :: b(2)", "b", "b(1)"),
    "dummy": ("", "given", "given(1)"),
    "value": ("", "copied", "copied"),
    "global": ("", "shared", "shared(1)"),
}
MESSAGE = "1, MPI_INTEGER, 0, 0, MPI_COMM_SELF"
# Each adds the numbers of the rounds to `total`.
USES = {
    "Irecv": """do round = 1, rounds
        {begin}
        call MPI_Send(round, {message}, i)
        call MPI_Wait(request, MPI_STATUS_IGNORE, i)
        total = total + {first}
        end do""",
    "Recv_init": """{begin}
        do round = 1, rounds
        {first} = 0
        call MPI_Start(request, i)
        call MPI_Send(round, {message}, i)
        call MPI_Wait(request, MPI_STATUS_IGNORE, i)
        total = total + {first}
        end do
        call MPI_Request_free(request, i)""",
    "Send_init": """{begin}
        do round = 1, rounds
        {first} = round
        call MPI_Start(request, i)
        call MPI_Recv(got, {message}, MPI_STATUS_IGNORE, i)
        call MPI_Wait(request, MPI_STATUS_IGNORE, i)
        total = total + got
        end do
        call MPI_Request_free(request, i)""",
}
OTHER_USES = {
    "window": """call MPI_Win_create({buffer}, 4_8, 4, MPI_INFO_NULL, MPI_COMM_SELF, handle, i)
        do round = 1, rounds
        {first} = 0
        call MPI_Win_fence(0, handle, i)
        call MPI_Put(round, 1, MPI_INTEGER, 0, 0_8, 1, MPI_INTEGER, handle, i)
        call MPI_Win_fence(0, handle, i)
        total = total + {first}
        end do
        call MPI_Win_free(handle, i)""",
    "bottom": """call MPI_Get_address({buffer}, address, i)
        call MPI_Type_create_hindexed(1, [1], [address], MPI_INTEGER, handle, i)
        call MPI_Type_commit(handle, i)
        do round = 1, rounds
        {first} = 0
        call MPI_Isend(round, {message}, request, i)
        call MPI_Recv(MPI_BOTTOM, 1, handle, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, i)
        call MPI_Wait(request, MPI_STATUS_IGNORE, i)
        total = total + {first}
        end do
        call MPI_Type_free(handle, i)""",
}
CASE = """subroutine {name}(rounds, given, copied)
integer rounds, given(2), round, request, handle, total, got
integer, value :: copied
integer(8) address
{declaration}
{first} = 0
total = 0
{body}
if (total == 6) print '(a)', 'right: {name}'
end
"""
WRAPPER = """subroutine our_{call}(b, request)
{interface}
integer b, request
call MPI_{call}(b, {message}, request, i)
end
"""
PROGRAM = """module cases
{uses}
{interface}
integer shared(2)
contains
{cases}
end
use cases
integer given(2)
call MPI_Init(i)
{calls}
call MPI_Finalize(i)
end
"""
HEADER, MODULE = "include 'mpif.h'", "use mpi"
DIRECT = "call MPI_{call}({buffer}, {message}, request, i)"
WRAPPED = "call our_{call}({first}, request)"


def wrappers(interface):
    return "".join(WRAPPER.format(call=call, interface=interface, message=MESSAGE) for call in USES)


class OptimisedBuffers(SourcesTest):
    def check(self, interface, begin, bodies, *others, uses=""):
        cases = {}
        for call, body in bodies.items():
            for kind, (declaration, buffer, first) in VARIABLES.items():
                words = {"call": call, "buffer": buffer, "first": first, "message": MESSAGE}
                name = f"{call}_{kind}"
                cases[name] = CASE.format(
                    name=name,
                    declaration=declaration,
                    first=first,
                    body=body.format(begin=begin.format(**words), **words),
                )
        calls = "\n".join(f"call {name}(3, given, 0)" for name in cases)
        text = PROGRAM.format(
            uses=uses, interface=interface, cases="".join(cases.values()), calls=calls
        )
        for options in ["-O1"], ["-O2", "-flto", "-fipa-pta", "-fwhole-program"]:
            with self.subTest(options):
                program = self.build(OURS, *self.sources([*others, text]), "-w", *options)
                lines = self.run_job(program, ranks=1)["output"].splitlines()
                self.assertEqual([name for name in cases if f"right: {name}" not in lines], [])

    def test_buffers_of_calls_under_mpif_h(self):
        self.check(HEADER, DIRECT, USES | OTHER_USES)

    def test_buffers_of_calls_under_the_module(self):
        self.check(MODULE, DIRECT, USES | OTHER_USES)

    def test_buffers_of_wrappers_in_another_source(self):
        self.check(MODULE, WRAPPED, USES, wrappers(MODULE))

    def test_buffers_of_wrappers_in_a_module(self):
        module = f"module ours\ncontains\n{wrappers(MODULE)}end\n"
        self.check(MODULE, WRAPPED, USES, module, uses="use ours")

    def loses_the_analysis(self, declaration, statement, *options):
        case = CASE.format(name="only", declaration=declaration, first="got", body=statement)
        text = f"module cases\n{HEADER}\ninteger shared(2)\ncontains\n{case}end\n"
        sources = self.sources([text])
        listing = self.build(OURS, *sources, "-S", "-fverbose-asm", *options).read_text()
        return "-fno-tree-pta" in listing

    def test_any_one_local_buffer_brings_the_option(self):
        for kind, (declaration, buffer, _) in VARIABLES.items():
            for statement in (
                f"call MPI_Irecv({buffer}, {MESSAGE}, request, i)",
                f"call MPI_Get_address({buffer}, address, i)",
                f"call elsewhere({buffer}, 'text', 1, rounds + 1)",
            ):
                with self.subTest(statement, kind=kind):
                    is_local = kind not in ("dummy", "global")
                    self.assertEqual(self.loses_the_analysis(declaration, statement), is_local)

    def test_a_source_with_only_blocking_calls_is_spared(self):
        statement = f"call MPI_Send(b, {MESSAGE}, i)"
        self.assertFalse(self.loses_the_analysis("integer b(2)", statement))

    def test_a_private_copy_of_a_global_buffer_is_local(self):
        for clause in "", "private(shared)", "firstprivate(shared)", "default(private)":
            with self.subTest(clause):
                call = f"call MPI_Irecv(shared, {MESSAGE}, request, i)"
                region = f"!$omp parallel {clause}\n{call}\n!$omp end parallel"
                self.assertEqual(self.loses_the_analysis("", region, "-fopenmp"), bool(clause))


HALOS = f"""module halos
{MODULE}
private
public halo_init, exchange, starts
interface halo_init
module procedure init
end interface
integer :: request = MPI_REQUEST_NULL
contains
subroutine init(b)
integer b(2)
call MPI_Recv_init(b, {MESSAGE}, request, i)
end
subroutine starts(b)
integer b(2)
call init(b)
end
subroutine exchange()
integer :: round = 0
round = round + 1
call MPI_Start(request, i)
call MPI_Send(round, {MESSAGE}, i)
call MPI_Wait(request, MPI_STATUS_IGNORE, i)
end
end
"""
SOLVER = """module solver
use halos
{module}
contains
{procedures}
subroutine solve(total, given)
integer total, b(2), round
{declarations}
{begin}
total = 0
do round = 1, 3
b = 0
{step}
total = total + b(1)
end do
end
end
"""
HARMLESS = "subroutine init(b)\ninteger b(2)\nb = 0\nend"
SOLVES = """use solver, only: solve
{before}
integer total
call MPI_Init(i)
call solve(total, {given})
call MPI_Finalize(i)
print '(a, 1x, i0)', 'total', total
end
"""
OVERRIDES = """module extension
use halos
use solver
type, extends(base) :: child
contains
procedure, nopass :: init => starts
end type
end
"""


class LoneBuffers(SourcesTest):
    """The solver's source has no other call that would bring the option."""

    def check(self, begin, *others, before="", given="0", **parts):
        parts = {"module": "", "procedures": HARMLESS, "declarations": "integer given"} | parts
        solver = SOLVER.format(begin=begin, **({"step": "call exchange()"} | parts))
        main = SOLVES.format(before=before, given=given)
        program = self.build(OURS, *self.sources([HALOS, solver, *others, main]), "-O2", "-w")
        self.assertIn("total 6", self.run_job(program, ranks=1)["output"])

    def test_another_modules_procedure_has_the_name_of_a_harmless_one(self):
        self.check("call halo_init(b)")

    def test_such_a_namesake_is_called_through_a_procedure(self):
        relay = "subroutine relay(b)\ninteger b(2)\ncall halo_init(b)\nend"
        self.check("call relay(b)", procedures=f"{HARMLESS}\n{relay}")

    def test_a_procedure_pointer_has_the_name_of_a_harmless_procedure(self):
        for attributes in "pointer", "pointer, save":
            with self.subTest(attributes):
                self.check(
                    "init => starts\ncall init(b)",
                    declarations=f"integer given\nprocedure(starts), {attributes} :: init",
                )

    def test_another_source_overrides_a_harmless_binding(self):
        self.check(
            "call given%init(b)",
            OVERRIDES,
            module="type base\ncontains\nprocedure, nopass :: init\nend type",
            declarations="class(base) given",
            before="use extension, only: child\ntype(child) edge",
            given="edge",
        )

    def test_a_displacement_comes_from_loc(self):
        self.check(
            "at = loc(b)\ncall MPI_Type_create_hindexed(1, [1], at, MPI_INTEGER, kind, i)\n"
            "call MPI_Type_commit(kind, i)",
            module=MODULE,
            declarations="integer given, kind\ninteger(8) at(1)",
            step="call MPI_Sendrecv(round + 0, 1, MPI_INTEGER, 0, 0, &\n"
            "MPI_BOTTOM, 1, kind, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, i)",
        )

    def test_a_source_that_calls_only_its_own_harmless_procedure_is_spared(self):
        solver = SOLVER.format(
            module="", procedures=HARMLESS, declarations="", begin="call init(b)", step=""
        )
        sources = self.sources([solver.replace("use halos", "")])
        listing = self.build(OURS, *sources, "-S", "-fverbose-asm").read_text()
        self.assertNotIn("-fno-tree-pta", listing)
