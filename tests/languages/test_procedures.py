"""A copy of points%x is refused for a procedure that may leave a request on it."""

from test_across_sources import DISCARDED, SourcesTest

PROGRAM = """module halo
use iso_c_binding
{interface}
type pair
integer first, second
end type
type point
integer x
type(pair) inner
end type
type view
integer, pointer :: p(:)
end type
integer, target :: spare(2) = 0
integer, pointer :: shared(:)
contains
subroutine finish(requests)
integer requests(:)
call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, i)
end
integer function finished(requests)
integer requests(2)
call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, finished)
end
subroutine check(code)
integer, value :: code
if (code /= MPI_SUCCESS) stop 3
end
subroutine receive(value, request)
integer value, request
call MPI_Irecv(value, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)
end
subroutine relay(value, request)
integer value, request
call receive(value, request)
end
subroutine aim_at(p, array)
integer, pointer :: p(:)
integer, target :: array(:)
p => array
end
subroutine receive_at(address, request)
type(c_ptr) address
integer request
integer, pointer :: p(:)
call c_f_pointer(address, p, [2])
call MPI_Irecv(p, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)
end
subroutine aim(p)
integer, pointer :: p(:)
p => spare
end
subroutine aim_at_first(q)
integer, pointer, asynchronous :: q
q => spare(1)
end
integer function post(values, requests)
{type}, asynchronous, target :: values({shape})
integer requests({shape})
integer, pointer :: p(:), one
post = MPI_SUCCESS
{body}
end
end
use halo
type(point), target :: points({length}) = point(0, pair(0, 0))
integer :: requests(2) = MPI_REQUEST_NULL
integer, allocatable, target :: whole(:)
call MPI_Init(i)
{call}
{rest}
call finish(requests)
call MPI_Finalize(i)
print '(a, *(1x, i0))', 'got', points(:2)%x + points(:2)%inner%second + spare
end
"""
ELSEWHERE = "subroutine tick\nend\n"
SEND = "call MPI_Send([1, 2], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, i)\n"
SEND_EACH = "do k = 1, 2\ncall MPI_Send([k], 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, i)\nend do\n"
RECEIVE = "call MPI_Irecv({}, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), i)\n".format
RECEIVE_ONE = "call MPI_Irecv({}, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(k), i)\n".format
EACH = "do k = 1, 2\n{}\nend do\n".format
INTERNAL = "subroutine {}\n{}\nend subroutine\n".format
SCALAR = f"block\ninteger, pointer, asynchronous :: {{}}\n{{}}{RECEIVE('q')}end block".format
AIM = "q => values(1)\n"
EXCHANGE = RECEIVE("values") + SEND


class Procedures(SourcesTest):
    def programs(self, body, **changes):
        fields = {"type": "integer", "length": 2, "call": "i = post(points%x, requests)"} | changes
        for interface, shape in ("use mpi", ":"), ("include 'mpif.h'", ":"), ("use mpi", "2"):
            yield PROGRAM.format(interface=interface, shape=shape, body=body, **fields)

    def assert_not_lost(self, *bodies, rest=SEND, **changes):
        for body in bodies:
            with self.subTest(body):
                for text in self.programs(body, rest=rest, **changes):
                    self.assert_right_or_refused(DISCARDED, text, ELSEWHERE)

    def assert_refused_until_cured(self, *bodies, rest=""):
        for body in bodies:
            with self.subTest(body):
                for text in self.programs(body, rest=rest):
                    self.assert_refused(DISCARDED, text)
                cure = "allocate (whole(2), source=0)\ni = post(whole, requests)"
                for text in self.programs(body, rest=f"{rest}points%x = whole", call=cure):
                    self.assert_right(text)

    def assert_all_right(self, *bodies, rest="", options=(), **changes):
        for body in bodies:
            with self.subTest(body):
                for text in self.programs(body, rest=rest, **changes):
                    self.assert_right(text, options=options)

    def test_requests_on_elements_of_a_copy_are_refused(self):
        self.assert_not_lost(
            EACH(RECEIVE_ONE("values(k)")),
            f"call tick\n{EACH(RECEIVE_ONE('values(k)'))}call tick",
            EACH("one => values(k)\n" + RECEIVE_ONE("one")),
            EACH(f"associate (name => values(k))\n{RECEIVE_ONE('name')}end associate"),
            "block\ninteger, pointer, asynchronous :: q\n"
            + EACH("q => values(k)\n" + RECEIVE_ONE("q"))
            + "end block",
            "p => values\n" + EACH(RECEIVE_ONE("p(k)")),
            EACH("call receive(values(k), requests(k))"),
            EACH("call relay(values(k), requests(k))"),
            rest=SEND_EACH,
        )

    def test_requests_on_components_of_a_copy_are_refused(self):
        self.assert_not_lost(
            EACH(RECEIVE_ONE("values(k)%second")),
            EACH("call receive(values(k)%second, requests(k))"),
            rest=SEND_EACH,
            type="type(pair)",
            call="i = post(points%inner, requests)",
        )

    def test_a_request_on_a_copy_under_another_name_is_refused(self):
        inner = INTERNAL("inner", RECEIVE("values"))
        self.assert_not_lost(
            f"associate (name => values)\n{RECEIVE('name(1)')}end associate",
            "p => values\n" + RECEIVE("p"),
            f"block\ninteger, pointer :: q(:) => null()\nq => values\n{RECEIVE('q')}end block",
            "call inner\ncontains\n" + inner,
            "call middle\ncontains\n" + inner + INTERNAL("middle", "call inner"),
            "call middle\ncontains\n"
            + INTERNAL("inner(name)", "integer name(2)\n" + RECEIVE("name"))
            + INTERNAL("middle", "call inner(values)"),
        )

    def test_a_request_on_a_copy_is_refused_beside_a_name_that_hides_it(self):
        hiding = "block\ninteger, pointer :: values(:)\nvalues => spare\n{}end block\n".format
        self.assert_not_lost(
            f"associate (values => values)\n{RECEIVE('values')}end associate",
            f"associate (values => values(1:2))\n{RECEIVE('values(1)')}end associate",
            hiding("") + RECEIVE("values"),
            "p => values\n" + hiding(RECEIVE("p(1)")),
            "p => values\nblock\ninteger, pointer :: p(:)\np => spare\nend block\n" + RECEIVE("p"),
            "call inner\ncontains\n"
            + INTERNAL(
                "inner", f"associate (values => values)\n{RECEIVE('values(1)')}end associate"
            ),
        )

    def test_a_request_on_a_copy_is_refused_if_its_pointer_surely_has_no_other_target(self):
        self.assert_not_lost(
            "p => spare\np => values\n" + RECEIVE("p"),
            SCALAR("q", "nullify (q)\nq => values(1)\n"),
            SCALAR("q => spare(1)", "q => values(1)\n"),
            SCALAR("q => spare(1)", "if (post /= 0) call tick\nq => values(1)\n"),
            SCALAR("q => spare(1)", "q => values(1)\nif (post /= 0) call tick\n"),
            EACH("if (k == 2) exit\n" + SCALAR("q => spare(1)", "q => values(1)\n")),
        )

    def test_a_copy_is_refused_if_a_scalar_pointer_may_have_another_target(self):
        self.assert_refused_until_cured(
            SCALAR("q", "q => values(1)\ncall aim_at_first(q)\n"),
            SCALAR("q => spare(1)", "if (post /= 0) q => values(1)\n"),
            SCALAR("q => spare(1)", "if (post == 0) goto 9\nq => values(1)\n9 continue\n"),
            SCALAR("q => spare(1)", "do k = 1, post\nq => values(k)\nend do\n"),
            SCALAR("q => spare(1)", "select case (post)\ncase (1)\nq => values(1)\nend select\n"),
            rest=SEND,
        )

    def test_a_copy_is_refused_in_the_second_call_of_a_statement(self):
        self.assert_not_lost(RECEIVE("values"), call="call check(post(points%x, requests))")

    def test_a_wait_that_the_request_always_follows_excuses_no_copy(self):
        self.assert_not_lost("call finish(requests)\n" + RECEIVE("values"))

    def test_a_copy_is_refused_even_if_the_second_call_of_a_statement_waits(self):
        self.assert_refused_until_cured(
            EXCHANGE + "call check(finished(requests))",
            EXCHANGE + "do while (MPI_Wtime() < 1d30 .and. finished(requests) /= 0)\nend do",
        )

    def test_a_copy_is_refused_even_if_a_call_above_the_request_waits(self):
        self.assert_refused_until_cured(
            EACH(f"if (k == 2) then\ncall finish(requests)\nelse\n{EXCHANGE}end if"),
            EACH(f"call finish(requests)\nif (k == 2) exit\n{EXCHANGE}"),
        )

    def test_a_copy_is_refused_even_if_a_request_under_another_name_is_completed(self):
        self.assert_refused_until_cured(
            "call inner\ncall finish(requests)\ncontains\n" + INTERNAL("inner", EXCHANGE),
            f"associate (pending => requests(1))\n{EXCHANGE}"
            "call MPI_Wait(pending, MPI_STATUS_IGNORE, i)\nend associate",
        )

    def test_a_copy_is_refused_if_a_pointer_has_ever_stood_for_it(self):
        self.assert_refused_until_cured(
            "p => values\np => spare\n" + RECEIVE("p"),
            "p => spare\nif (post /= 0) p => values\n" + RECEIVE("p"),
            "p => values\ncall aim(p)\n" + RECEIVE("p"),
            rest=SEND,
        )

    def test_a_request_on_a_copy_is_refused_through_any_pointer(self):
        self.assert_not_lost(
            "p => spare\nif (post == 0) p => values\n" + RECEIVE("p"),
            EACH(f"if (k == 2) {RECEIVE('p')}p => values"),
            SCALAR("q => spare(1)", f"if (post == 0) then\n{AIM}else\n{AIM}end if\n"),
            "shared => values\n" + RECEIVE("shared"),
            f"block\ntype(view) edge\nedge%p => values\n{RECEIVE('edge%p')}end block",
            f"shared => values\np => shared\n{RECEIVE('p(1)')}",
            "block\ntype(view) edge\nedge = view(values)\n"
            f"associate (name => edge%p)\n{RECEIVE('name')}end associate\nend block",
            "call aim_at(p, values)\n" + RECEIVE("p"),
            "call c_f_pointer(c_loc(values), p, [2])\n" + RECEIVE("p"),
            "call receive_at(c_loc(values), requests(1))",
            "p => values\ncall inner\ncontains\n" + INTERNAL("inner", RECEIVE("p")),
            f"call inner\n{RECEIVE('p')}contains\n" + INTERNAL("inner", "p => values"),
        )

    def test_a_copy_works_through_a_pointer_on_which_no_request_starts(self):
        self.assert_all_right(
            "p => values\np = [1, 2]",
            "shared => values\nshared = [1, 2]",
            "block\ntype(view) edge\nedge%p => values\nedge%p = [1, 2]\nend block",
            "p => values\ncall MPI_Allreduce([1, 2], p, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, i)",
        )

    def test_a_copy_works_if_a_request_is_on_a_namesake(self):
        self.assert_all_right(
            f"block\ninteger, pointer :: values(:)\nvalues => spare\n{RECEIVE('values')}end block",
            "call inner\ncontains\n"
            + INTERNAL(
                "inner", "integer, pointer :: values(:)\nvalues => spare\n" + RECEIVE("values")
            ),
            rest=SEND,
        )

    def test_elements_of_a_long_copy_are_sent(self):
        self.assert_all_right(
            EACH("call MPI_Isend(values(k), 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(k), i)"),
            call="points(:2)%x = [1, 2]\ni = post(points%x, requests)\npoints%x = 0",
            rest=EACH(
                "call MPI_Recv(spare(k), 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, i)"
            ),
            length=20000,
            options=["-frecursive"],
        )


CHOSEN = """module posts
use mpi
type pair
integer first, second
end type
type point
integer x, y
type(pair) inner
end type
contains
subroutine post(values, request){suffix}
{dummy}
integer request
{body}
end
subroutine fill(values, request)
integer values(2), request
values = [1, 2]
end
end
module edges
use posts
type, abstract :: edge
contains
procedure(post), deferred, nopass :: start
procedure(fill), deferred, nopass :: prepare
end type
type, extends(edge) :: halo
procedure(post), pointer, nopass :: member => null()
contains
procedure, nopass :: start => post
procedure, nopass :: prepare => fill
end type
procedure(post), pointer :: global
end
use edges
type(point) :: points(2) = point(1, 2, pair(0, 0))
class(edge), allocatable :: side
type(halo) plain
procedure(post), pointer :: local
integer :: request = MPI_REQUEST_NULL, whole(2) = 0
allocate (halo :: side)
local => post
global => post
plain%member => post
call MPI_Init(i)
call {call}, request)
{rest}
call MPI_Finalize(i)
print '(a, *(1x, i0))', 'got', whole + points%inner%first
contains
subroutine apply(action, values, request)
procedure(post) action
integer values(2), request
call action(values, request)
end
end
"""
START = "call MPI_Irecv(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, i)"
FINISH = SEND + "call MPI_Wait(request, MPI_STATUS_IGNORE, i)"
SELECTED = f"select type (values)\ntype is (integer)\n{START}\nend select"
RANKED = f"select rank (values)\nrank (1)\n{START}\nend select"
ON_THE_FIRST = START.replace("values", "values(1)%first")


class ChosenAtRunTime(SourcesTest):
    def program(self, call, **changes):
        fields = {"dummy": "integer values(2)", "body": START, "rest": FINISH, "suffix": ""}
        return CHOSEN.format(call=call, **fields | changes)

    def apart(self, text):
        posts, rest = text.split("module edges")
        edges, main = rest.split("use edges")
        return posts, "module edges" + edges, "use edges" + main

    def test_a_copy_is_refused_however_its_procedure_is_reached(self):
        for call in "side%start(", "local(", "global(", "plain%member(", "apply(post, ":
            with self.subTest(call):
                text = self.program(call + "points%inner%first")
                self.assert_refused(DISCARDED, text)
                self.assert_refused(DISCARDED, *self.apart(text))
                self.assert_right(*self.apart(self.program(call + "whole")))

    def test_a_copy_works_for_another_binding(self):
        self.assert_right(*self.apart(self.program("side%prepare(points%inner%first", rest="")))

    def test_a_copy_is_refused_for_any_kind_of_dummy_argument(self):
        for changes in (
            {"dummy": "class(*) values(:)", "body": SELECTED},
            {"dummy": "type(*) values(..)"},
            {"dummy": "integer values(..)", "body": RANKED},
            {"dummy": "integer values(:)", "suffix": " bind(c)"},
        ):
            with self.subTest(changes):
                self.assert_refused(DISCARDED, self.program("post(points%x + 1", **changes))
                self.assert_right(self.program("post(whole", **changes))

    def test_a_component_for_a_polymorphic_argument_is_refused(self):
        for call, dummy, body in (
            ("post(points%y", "class(*) values(:)", SELECTED),
            ("post(points%inner", "class(pair) values(:)", ON_THE_FIRST),
        ):
            text = self.program(call, dummy=dummy, body=body)
            text = text.replace("call action(values, request)", "")  # `values` has another type
            self.assert_refused("; pass a contiguous variable", text)

    def test_a_section_for_a_polymorphic_argument_works(self):
        text = self.program(
            "post(points(2:)", dummy="class(*) values(:)", body="", rest="whole = [1, 2]"
        )
        renamed = text.replace("use edges\ntype(point)", "use edges, dot => point\ntype(dot)")
        self.assert_right(renamed.replace("= point(", "= dot("))


POLYMORPHIC = """module {module}
type inner_point
integer first, second
end type
type point
integer x
type(inner_point) inner
end type
type mesh
type(point), allocatable :: points(:)
complex z(2)
contains
procedure, nopass :: bound => show
end type
contains
subroutine show(values)
class(inner_point) values(:)
print '(a, *(1x, i0))', 'got', values(1)%first, values(2)%first
end
subroutine show_any_rank(values)
class(inner_point) values(..)
select rank (values)
rank (1)
call show(values)
end select
end
subroutine hand_on(values)
class(inner_point) values(:)
call show(values)
end
subroutine show_target(p)
type(inner_point), pointer :: p(:)
call show(p)
end
subroutine copy_target(p, copy)
type(inner_point), pointer :: p(:)
type(inner_point) copy(2)
copy = p
end
subroutine show_reals(values)
real values(:)
print '(a, *(1x, i0))', 'got', int(values)
end
end
use mpi
use {module}
type(point), target :: points(2) = [point(0, inner_point(1, 7)), point(0, inner_point(2, 7))]
type(point), allocatable :: allocated_points(:)
class(point), allocatable :: any_points(:)
class(mesh), allocatable :: grid
type(inner_point), allocatable, target :: whole(:)
type(inner_point), pointer :: p(:)
call MPI_Init(i)
allocated_points = points
allocate (any_points, source=points)
allocate (grid, source=mesh(points, [(1, 7), (2, 7)]))
whole = points%inner
{line}
call MPI_Finalize(i)
end
"""
LONG_NAME = "a_module_whose_name_is_so_long_that_gfortran_hashes_it"


class PolymorphicArguments(SourcesTest):
    def test_a_component_is_refused_whatever_its_array_is(self):
        for module, line in (
            (LONG_NAME, "call show(points%inner)"),
            ("short", "call show(points%inner)"),
            ("short", "call show(allocated_points%inner)"),
            ("short", "call show(any_points%inner)"),
            ("short", "call grid%bound(grid%points%inner)"),
            ("short", "call show_any_rank(points%inner)"),
            ("short", "associate (name => points%inner)\ncall show(name)\nend associate"),
            ("short", "p => points%inner\ncall show(p)"),
            ("short", "p => points%inner\ncall show_target(p)"),
        ):
            with self.subTest(module=module, line=line):
                text = POLYMORPHIC.format(module=module, line=line)
                self.assert_right_or_refused("for a polymorphic argument", text)

    def test_whole_elements_and_copies_work(self):
        for line in (
            "call show(whole)\ncall grid%bound(whole(1:2))\ncall show_any_rank(whole)",
            "call show((points%inner))",
            "p => whole\ncall show_target(p)",
            "p => points%inner\nwhole = p\ncall show(whole)",
        ):
            with self.subTest(line):
                self.assert_right(POLYMORPHIC.format(module=LONG_NAME, line=line))

    def test_a_polymorphic_argument_is_not_taken_for_a_pointer_to_a_component(self):
        line = "p => points%inner\ncall copy_target(p, whole)\ncall hand_on(whole)"
        text = POLYMORPHIC.format(module="short", line=line)
        self.assert_right(text.replace("call show(p)", ""))  # that `p` may be any pointer

    def test_a_main_program_without_a_name_is_checked_for_real_parts_too(self):
        text = POLYMORPHIC.format(module="short", line="call show_reals(grid%z%re)")
        self.assert_right_or_refused("%re or %im of an array", text)
