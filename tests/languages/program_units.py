"""The parts of unit_sweep.py's programs. Each receives eight doubles through `d`."""

from dataclasses import dataclass

COUNT = "8, MPI_DOUBLE_PRECISION, 0, 1, MPI_COMM_SELF"
RECEIVE = f"call MPI_Irecv({{}}, {COUNT}, request, ierr)".format
POINTER_DUMMY = "real(8), pointer, intent(in) :: d(:)"
SELECTED = f"select type (d)\ntype is (real(8))\n{RECEIVE('d')}\nend select"


@dataclass(frozen=True)
class Trap:
    """An argument that gfortran passes wrongly for this dummy argument. `plain` is always right."""

    dummy: str
    buffer: str
    body: str = RECEIVE("d")


TRAPS = {
    "component": Trap("real(8), target :: d(:)", "points%y"),
    "explicit shape": Trap("real(8), target :: d(8)", "points%y"),
    "row": Trap("real(8), contiguous :: d(:)", "field(2, :)"),
    "row for an explicit shape": Trap("real(8) d(8)", "field(2, :)"),
    "allocated row": Trap("real(8) d(8)", "grid(2, :)"),
    "polymorphic": Trap("class(*) d(:)", "points%y", SELECTED),
    "polymorphic part": Trap("class(*) d(:)", "z%im", SELECTED),
    "component for a pointer": Trap(POINTER_DUMMY, "points%y"),
    "pointer to a component": Trap(POINTER_DUMMY, "aimed_data"),
    "polymorphic pointer to a component": Trap("class(*) d(:)", "aimed_data", SELECTED),
    "real part": Trap("real(8), target :: d(:)", "w%z%re"),
}


@dataclass(frozen=True)
class Unit:
    """DUMMY declares `d`, BODY starts the request, @ is the argument, and --- divides sources."""

    library: str
    call: str = "call post(@)"
    declare: str = ""
    internal: str = ""
    program: str = "program trial"
    options: str = ""
    is_interoperable: bool = False


def routine(name="post", suffix="", arguments="d", declare="", body="BODY"):
    return (
        f"subroutine {name}({arguments}) {suffix}\n"
        f"use base\nDUMMY\n{declare}\n{body}\nend subroutine\n"
    )


def function(result, value="r = 0", name="post", prefix="", suffix=""):
    return (
        f"{prefix} function {name}(d) result(r) {suffix}\n"
        f"use base\nDUMMY\n{result}\nBODY\n{value}\n"
        "end function\n"
    )


def module(procedures="", declare="", name="halo"):
    return f"module {name}\nuse base\n{declare}\ncontains\n{procedures}end module\n"


def interface(text):
    return f"interface\n{text.replace('BODY', '')}end interface"


def external(name="post", suffix="", **changes):
    text = routine(name, suffix)
    return Unit(f"{text}---\n{module(declare=interface(text))}", f"call {name}(@)", **changes)


def returning(result, value, declare, call="got = post(@)"):
    return Unit(module(function(result, value)), call, declare)


def submodule(procedures, parent="halo", name="inner"):
    return f"---\nsubmodule ({parent}) {name}\ncontains\n{procedures}end submodule\n"


ROUTINE = routine()


def bound(binding, procedures=ROUTINE, members=""):
    return module(procedures, f"type edge\n{members}\ncontains\n{binding}\nend type")


POST = module(routine())
SEPARATE = module(declare=interface("module " + routine()))
BY_NAME = "module procedure post\nBODY\nend procedure\n"
RELAY = "module procedure post\ncall relay(d)\nend procedure\n"
ENTRIES = (
    "subroutine first(k, e)\nuse base\nDUMMY\nreal(8) e(2)\n"
    "return\nentry post(d)\nBODY\nend subroutine\n"
)
ARRAY_FUNCTION = function("integer r(2)")
EDGE = "class(edge), allocatable :: side"
APPLY = "subroutine apply({0}, d)\nprocedure(post) {0}\nDUMMY\n{1}\nend subroutine\n".format
POINTER = "procedure(post), pointer"
# The listing uses these for the compiler's own purposes.
NAMES = (
    "omp_post",
    "free",
    "malloc",
    "memcpy",
    "log",
    "abs",
    "exp",
    "switch",
    "while",
    "void",
    "restrict",
    "static",
    "volatile",
    "main",
    "post_",
)

UNITS = {
    "module": Unit(POST),
    "program main": Unit(POST, program="program main"),
    "program without a name": Unit(POST, program=""),
    "program master": Unit(POST, program="program master"),
    "called in an internal procedure of main": Unit(
        POST,
        "call outer",
        internal="subroutine outer\ncall post(@)\nend subroutine",
        program="program main",
    ),
    "called with an associate name": Unit(
        POST, "associate (name => @)\ncall post(name)\nend associate"
    ),
    "called in a block": Unit(POST, "block\nreal unused\ncall post(@)\nend block"),
    "called with a label and a keyword": Unit(POST, "10 if (ierr == 0) call post(d=@)"),
    "renamed": Unit(
        module(routine(), name="posts")
        + "---\n"
        + module().replace("use base", "use posts, other => post"),
        "call other(@)",
    ),
    "submodule": Unit(SEPARATE + submodule(BY_NAME)),
    "submodule with a full header": Unit(SEPARATE + submodule("module " + routine())),
    "submodule of a submodule": Unit(
        SEPARATE + submodule("") + submodule(BY_NAME, "halo:inner", "deep")
    ),
    "private procedure of a submodule": Unit(SEPARATE + submodule(RELAY + routine("relay"))),
    "procedure of a parent submodule": Unit(
        SEPARATE + submodule(routine("relay")) + submodule(RELAY, "halo:inner", "deep")
    ),
    "external": external(),
    "external without underscores": external(options="-fno-underscoring"),
    "external with two underscores": external("post_it", options="-fsecond-underscore"),
    "internal": Unit(module(), internal=routine()),
    "sibling": Unit(
        module(),
        "call outer",
        internal=routine() + "subroutine outer\ncall post(@)\nend subroutine",
    ),
    "host": Unit(
        module(routine(body="call inner\ncontains\nsubroutine inner\nBODY\nend subroutine"))
    ),
    "entry of a module": Unit(module(ENTRIES)),
    "external entry": Unit(f"{ENTRIES}---\n{module(declare=interface(routine()))}"),
    "beside an entry": Unit(
        module(routine() + "subroutine first(k)\nentry second(k)\nend subroutine\n")
    ),
    "called in an entry": Unit(
        POST + "---\nsubroutine first(k)\nuse halo\nreturn\nentry later\ncall post(@)\nend\n",
        "call later",
    ),
    "integer result": returning("integer r", "r = 0", "integer got"),
    "array result": returning("integer r(2)", "r = 0", "integer got(2)"),
    "array result in an expression": returning(
        "integer r(2)", "r = 0", "integer got", "got = sum(post(@) + 1)"
    ),
    "allocatable result": returning(
        "integer, allocatable :: r(:)", "r = [0]", "integer, allocatable :: got(:)"
    ),
    "pointer result": returning(
        "integer, pointer :: r(:)", "r => null()", "integer, pointer :: got(:)", "got => post(@)"
    ),
    "string result": returning("character(2) r", "r = ''", "character(2) got"),
    "string of the argument's size": returning(
        "character(size(d)) r", "r = ''", "character(2) got"
    ),
    "deferred string result": returning(
        "character(:), allocatable :: r", "r = ''", "character(2) got"
    ),
    "array of strings": returning("character(2) r(2)", "r = ''", "character(2) got(2)"),
    "derived result": returning("type(point) r", "r = point(0, 0, 0)", "type(point) got"),
    "polymorphic result": returning(
        "class(point), allocatable :: r", "allocate (r)", "type(point) got"
    ),
    "polymorphic array result": returning(
        "class(point), allocatable :: r(:)",
        "allocate (r(2))",
        "class(point), allocatable :: got(:)",
        "allocate (got, source=post(@))",
    ),
    "procedure result": returning(
        "procedure(real), pointer :: r",
        "r => null()",
        "procedure(real), pointer :: got",
        "got => post(@)",
    ),
    "result in a condition": returning("integer r", "r = 0", "", "if (post(@) > 0) stop 3"),
    "result for a variable called static": returning(
        "integer r", "r = 0", "integer static", "static = post(@)"
    ),
    "bind(c)": Unit(module(routine(suffix="bind(c)")), is_interoperable=True),
    "bind(c) with a name": external(suffix="bind(c, name='Post_It')", is_interoperable=True),
    "bind(c) named like the compiler's": external(
        suffix="bind(c, name='_gfortran_post')", is_interoperable=True
    ),
    "internal bind(c)": Unit(module(), internal=routine(suffix="bind(c)"), is_interoperable=True),
    "binding": Unit(
        bound("procedure, nopass :: start => post"), "allocate (side)\ncall side%start(@)", EDGE
    ),
    "binding with an object": Unit(
        bound("procedure :: post", routine(arguments="this, d", declare="class(edge) this")),
        "allocate (side)\ncall side%post(@)",
        EDGE,
    ),
    "binding with an array result": Unit(
        bound("procedure, nopass :: start => post", ARRAY_FUNCTION),
        "allocate (side)\ngot = side%start(@)",
        EDGE + "\ninteger got(2)",
    ),
    "generic binding": Unit(
        bound("procedure, nopass :: post\ngeneric :: start => post"),
        "allocate (side)\ncall side%start(@)",
        EDGE,
    ),
    "binding in a submodule": Unit(
        module(
            declare="type edge\ncontains\nprocedure, nopass :: post\nend type\n"
            + interface("module " + routine())
        )
        + submodule(BY_NAME),
        "allocate (side)\ncall side%post(@)",
        EDGE,
    ),
    "generic": Unit(
        module(routine(), "interface start\nmodule procedure post\nend interface"), "call start(@)"
    ),
    "dummy procedure": Unit(
        module(routine() + APPLY("action", "call action(d)")), "call apply(post, @)"
    ),
    "dummy procedure of a host": Unit(
        module(
            routine()
            + APPLY(
                "action", "call inner\ncontains\nsubroutine inner\ncall action(d)\nend subroutine"
            )
        ),
        "call apply(post, @)",
    ),
    "pointer": Unit(POST, "start => post\ncall start(@)", f"{POINTER} :: start"),
    "pointer of a host": Unit(
        POST,
        "start => post\ncall outer",
        f"{POINTER} :: start",
        "subroutine outer\ncall start(@)\nend subroutine",
    ),
    "pointer of a module": Unit(
        module(routine(), f"{POINTER} :: start"), "start => post\ncall start(@)"
    ),
    "pointer in an array": Unit(
        bound("", members=f"{POINTER}, nopass :: start"),
        "sides(2)%start => post\ncall sides(2)%start(@)",
        "type(edge) sides(2)",
    ),
    "pointer to an array function": Unit(
        module(ARRAY_FUNCTION),
        "start => post\ngot = start(@)",
        f"{POINTER} :: start\ninteger got(2)",
    ),
    "alternate return": Unit(module(routine(arguments="*, d")), "call post(*10, @)\n10 continue"),
    "between comparisons": Unit(
        module(routine(arguments="low, d, high", declare="logical, value :: low, high")),
        "call post(ierr < 3, @, ierr > 2)",
    ),
    "after constants": Unit(
        module(
            routine(
                arguments="text, c, p, d",
                declare="character(*) text\ncomplex, value :: c\ntype(point), value :: p",
            )
        ),
        "call post('a = \"(, [', (1., 2.), point(1, 2, 3), @)",
    ),
}
for name in NAMES:
    UNITS[f"external called {name}"] = external(name)
    UNITS[f"sibling called {name}"] = Unit(
        module(),
        "call outer",
        internal=f"{routine(name)}subroutine outer\ncall {name}(@)\nend subroutine",
    )
    UNITS[f"binding called {name}"] = Unit(
        bound(f"procedure, nopass :: {name} => post"), f"allocate (side)\ncall side%{name}(@)", EDGE
    )
    UNITS[f"dummy procedure called {name}"] = Unit(
        module(routine() + APPLY(name, f"call {name}(d)")), "call apply(post, @)"
    )


def route(
    body, declare="", procedures="", dummy="real(8), target :: d(8)", buffer="points%y", options=""
):
    return (
        Unit(module(routine(declare=declare) + procedures), options=options),
        Trap(dummy, buffer, body),
    )


VIEW = "real(8), pointer :: view(:)"
FROM_C = f"call c_f_pointer({{}}, view, [8])\n{RECEIVE('view')}".format
INNER = "call inner\ncontains\nsubroutine inner\n{}\nend subroutine".format
IN_C = """interface
integer function receive(buffer, count, type, source, tag, comm, request) bind(c, name='MPI_Irecv')
real(8) buffer(*)
integer, value :: count, type, source, tag, comm
integer request
end function
end interface"""
MPI_BY_POINTER = f"""block
external MPI_Irecv
procedure(), pointer :: start
start => MPI_Irecv
call start(d, {COUNT}, request, ierr)
end block"""
TO_CLASS = f"subroutine any_type(d)\nclass(*) d(:)\n{SELECTED}\nend subroutine\n"

# The ways from a dummy argument to the request.
ROUTES = {
    "cray pointer": route(
        f"address = loc(d)\n{RECEIVE('view')}",
        "real(8) view(8)\npointer (address, view)",
        options="-fcray-pointer",
    ),
    "loc": route(FROM_C("transfer(loc(d), c_null_ptr)"), VIEW),
    "transfer": route(
        f"k = transfer(c_loc(d), k)\n{FROM_C('transfer(k, c_null_ptr)')}", f"{VIEW}\ninteger(8) k"
    ),
    "transfer to an array": route(
        f"k = transfer(c_loc(d), k)\n{FROM_C('transfer(k, c_null_ptr)')}", f"{VIEW}\ninteger k(2)"
    ),
    "transfer elsewhere": route(
        FROM_C("transfer(number(c_loc(d)), c_null_ptr)"),
        VIEW,
        "integer(8) function number(address)\ntype(c_ptr) address\n"
        "number = transfer(address, number)\nend function\n",
    ),
    "merge": route(
        f"address = merge(c_null_ptr, c_loc(d), ierr /= 0)\n{FROM_C('address')}",
        f"{VIEW}\ntype(c_ptr) address",
    ),
    "scalar result": route(
        f"one => first(d)\n{RECEIVE('one')}",
        "real(8), pointer :: one",
        "function first(d)\nreal(8), target :: d(8)\n"
        "real(8), pointer :: first\nfirst => d(1)\nend function\n",
    ),
    "c pointer result": route(
        FROM_C("address(d)"),
        VIEW,
        "type(c_ptr) function address(d)\nreal(8), target :: d(8)\n"
        "address = c_loc(d)\nend function\n",
    ),
    "optional": route(
        "call relay(d)",
        "",
        f"subroutine relay(d)\nreal(8), optional :: d(:)\n{RECEIVE('d')}\nend subroutine\n",
        "real(8), optional :: d(:)",
    ),
    "host's array": route(
        INNER(f"view => d\n{RECEIVE('view')}"), VIEW, dummy="real(8), target :: d(:)"
    ),
    "host's pointer": route(
        "call relay(d)",
        "",
        f"subroutine relay(d)\n{POINTER_DUMMY}\n{VIEW}\n"
        + INNER(f"block\n{VIEW}\nview => d\n{RECEIVE('view')}\nend block")
        + "\nend subroutine\n",
    ),
    "common block": route(
        "view => d\ncall relay",
        f"{VIEW}\ncommon /views/ view",
        f"subroutine relay\n{VIEW}\ncommon /views/ view\n{RECEIVE('view')}\nend subroutine\n",
    ),
    "function of c": route(f"ierr = receive(d, {COUNT}, request)", IN_C),
    "pointer to mpi": route(MPI_BY_POINTER),
    "pointer for a class": route("call any_type(d)", "", TO_CLASS, POINTER_DUMMY),
    "section of a pointer for a class": route("call any_type(d(1:8))", "", TO_CLASS, POINTER_DUMMY),
    "copy of a pointer for a class": route(
        "view => d\ncall any_type(view)", VIEW, TO_CLASS, POINTER_DUMMY
    ),
    "result for a class": route(
        "call any_type(same(d))",
        "",
        f"{TO_CLASS}function same(d)\n{POINTER_DUMMY}\n"
        "real(8), pointer :: same(:)\nsame => d\nend function\n",
        POINTER_DUMMY,
    ),
    "pointer": route(RECEIVE("d"), dummy=POINTER_DUMMY),
    "pointer handed on": route(
        "call relay(d)",
        "",
        f"subroutine relay(d)\n{POINTER_DUMMY}\n{RECEIVE('d')}\nend subroutine\n",
        POINTER_DUMMY,
    ),
    "pointer copied": route(f"view => d\n{RECEIVE('view')}", VIEW, dummy=POINTER_DUMMY),
}
