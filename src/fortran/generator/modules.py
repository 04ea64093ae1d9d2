"""mpif.h, and the source of the modules mpi and mpi_f08.

The inner modules and their procedures have the names that they have in MPICH, because those are
part of the symbols that a program which was built against MPICH imports."""

import itertools
import textwrap

from table import BUFFERS, HANDLES, STRINGS, WIDE_INTEGERS, constants, functions

OWNERS = ("Comm", "Type", "Win")  # of attributes
HANDLE_TYPES = {**{handle: f"MPI_{handle}" for handle in HANDLES}, "Stream": "MPIX_Stream"}
STATUS_FIELDS = "count_lo, count_hi_and_cancelled, MPI_SOURCE, MPI_TAG, MPI_ERROR"


def module(name, uses, declarations, procedures=()):
    return [f"module {name}", *(f"use {other}" for other in uses), "implicit none", *declarations,
            *(["contains", *procedures] if procedures else []), "end module"]


# ---- What mpif.h and the mpi module share

def old_constants():
    for name, kind, value in constants():
        if not name.startswith("MPI_T_"):
            yield f"INTEGER{'(KIND=8)' if kind == 'offset' else ''} {name}"
            yield f"PARAMETER ({name}={value})"
    for name in ("MPI_SUBARRAYS_SUPPORTED", "MPI_ASYNC_PROTECTS_NONBLOCKING"):
        yield from (f"LOGICAL {name}", f"PARAMETER ({name}=.FALSE.)")
    # markers.cpp defines these blocks. The kind keeps the first one's layout under -fdefault-integer-8.
    yield from ("INTEGER(KIND=4) MPI_BOTTOM, MPI_IN_PLACE", "INTEGER MPI_STATUS_IGNORE(5)",
                "INTEGER MPI_STATUSES_IGNORE(5,1), MPI_ERRCODES_IGNORE(1)",
                "INTEGER MPI_UNWEIGHTED, MPI_WEIGHTS_EMPTY, MPI_BUFFER_AUTOMATIC",
                "CHARACTER MPI_ARGVS_NULL(1,1), MPI_ARGV_NULL(1)")
    for block, members in dict(MPIPRIV1="MPI_BOTTOM, MPI_IN_PLACE, MPI_STATUS_IGNORE",
                               MPIPRIV2="MPI_STATUSES_IGNORE, MPI_ERRCODES_IGNORE",
                               MPIPRIVC="MPI_ARGVS_NULL, MPI_ARGV_NULL",
                               MPIFCMB5="MPI_UNWEIGHTED", MPIFCMB9="MPI_WEIGHTS_EMPTY",
                               MPIFCMBA="MPI_BUFFER_AUTOMATIC").items():
        yield from (f"COMMON /{block}/ {members}", f"SAVE /{block}/")


def old_callbacks():
    for owner in ("", *(f"{owner.upper()}_" for owner in OWNERS)):
        for name in ("DUP_FN", "NULL_COPY_FN", "NULL_DELETE_FN"):
            yield f"EXTERNAL MPI_{owner}{name}"
    yield "EXTERNAL MPI_CONVERSION_FN_NULL"


def external_functions(prefix):
    for function in functions():
        if function.result in ("real", "address"):
            name = prefix + function.name.upper()
            yield from (f"{scalar_type(function.result).upper()} {name}", f"EXTERNAL {name}")


def header():
    """It suits both fixed and free form."""
    lines = [*old_constants(), *old_callbacks(), *external_functions(""), *external_functions("P")]
    assert all(len(line) <= 66 for line in lines)
    return "! Sluice's mpif.h, generated from its mpi.h.\n" + "".join(f"      {line}\n" for line in lines)


# ---- Interfaces

def scalar_type(kind):
    if kind in WIDE_INTEGERS:
        return "integer(kind=8)"
    return {"real": "real(kind=8)", "logical": "logical"}.get(kind, "integer")


def declaration(type_name, argument, shape=None):
    """Nothing is INTENT(OUT), which would let the compiler discard what a call leaves alone."""
    if shape is None:
        shape = {"": "", "[]": "(*)", "[3,]": "(3, *)"}[argument.shape]
    return f"{type_name}{'' if argument.is_written else ', intent(in)'} :: {argument.name}{shape}"


def f08_declaration(function, argument):
    kind = argument.kind
    if kind in BUFFERS:
        # Without TARGET the compiler may assume that a later call leaves the buffer alone.
        lasts = (function.keeps_buffers or kind not in ("message", "buffer") or "epoch" in function.marks
                 or function.name.endswith("_begin"))
        return declaration(f"type(*), target{', asynchronous' if lasts else ''}", argument, "(..)")
    if argument.is_procedure:
        return f"procedure(MPI_{kind}) :: {argument.name}"
    if kind in STRINGS:
        return declaration("character(len=*)", argument, "(1, *)" if argument.name == "array_of_argv" else None)
    if kind == "weights":
        return declaration("integer, target", argument, "(*)")
    if kind == "pointer":
        return declaration("type(c_ptr)", argument)
    if kind in (*HANDLES, "Status"):
        return declaration(f"type(MPI_{kind}){', target' if argument.is_written else ''}", argument)
    return declaration(scalar_type(kind) + (", target" if argument.name == "extra_state" else ""), argument)


def unchecked(name: str) -> str:
    return f"!GCC$ ATTRIBUTES NO_ARG_CHECK :: {name}"


def old_declaration(function, argument):
    """Programs have long passed a scalar for an array of one, and an INTEGER for a LOGICAL. Such
    arguments stay unchecked, and so do all those of a call with a buffer."""
    kind = argument.kind
    if kind in BUFFERS and function.needs_descriptors:
        return declaration("type(*), target", argument, "(..)")
    if kind in BUFFERS:
        return f"{unchecked(argument.name)}\ntype(*), target :: {argument.name}(*)"
    if argument.is_procedure:
        return f"external :: {argument.name}"
    if kind in STRINGS and not argument.shape:
        return declaration("character(len=*)", argument)
    if (function.buffers or kind in ("logical", "pointer", "weights")
            or (argument.shape and kind not in WIDE_INTEGERS)):
        return f"{unchecked(argument.name)}\n{declaration('type(*)', argument, '(*)')}"
    if kind == "Status":
        return declaration("integer", argument, "(5)")
    return declaration(scalar_type(kind) + (", target" if argument.name == "newcomm" else ""), argument)


def interface_body(function, name, declare, error_declaration):
    names = [argument.name for argument in function.arguments] + ([] if function.result else ["ierror"])
    is_function = function.result not in ("", "nothing")
    keyword = f"{scalar_type(function.result)} function" if is_function else "subroutine"
    return [f"{keyword} {name}({', '.join(names)})", "import", "implicit none",
            *(declare(function, argument) for argument in function.arguments),
            *([] if function.result else [error_declaration]), f"end {keyword.split()[-1]}"]


def old_interfaces(prefix):
    """MPI_Pcontrol has none, since programs give it further arguments for their profiling tools."""
    for function in functions():
        if not function.in_old_interfaces or not function.is_declared or function.name == "MPI_Pcontrol":
            continue
        name = prefix + function.name
        error = f"{unchecked('ierror')}\ninteger :: ierror" if function.buffers else "integer :: ierror"
        generic, specific = (name, f"{name}_fts") if function.needs_descriptors else ("", name)
        yield from (f"interface {generic}", *interface_body(function, specific, old_declaration, error),
                    "end interface")


def f08_interfaces(profiling):
    for function in functions():
        if function.in_f08 and function.is_declared:
            # A generic name cannot tell two procedure arguments apart.
            has_callbacks = any(argument.is_procedure for argument in function.arguments)
            yield f"interface {'P' if profiling else ''}{function.c_name if has_callbacks else function.name}"
            yield from interface_body(function, function.f08_name(profiling), f08_declaration,
                                      "integer, optional :: ierror")
            yield "end interface"


# ---- Types, and the procedures that modules define

def handle_types():
    for name in HANDLE_TYPES.values():
        yield from (f"type, bind(c) :: {name}", "integer :: MPI_VAL", "end type")
    yield from ("type, bind(c) :: MPI_Status", f"integer :: {STATUS_FIELDS}", "end type")


def comparisons(patterns):
    """Returns the interfaces and the procedures. A pattern is a procedure's name, and for each of its
    two operands whether it is a handle, and not an INTEGER."""
    interfaces, procedures = [], []
    for handle, type_name in HANDLE_TYPES.items():
        for word, operator in (("eq", "=="), ("neq", "/=")):
            for pattern, *are_handles in patterns:
                name = pattern.format(handle=handle, type=type_name, word=word)
                interfaces += [f"interface operator({operator})", f"module procedure {name}",
                               "end interface", f"private :: {name}"]
                operands = list(zip("ab", are_handles))
                values = (f"{operand}%MPI_VAL" if is_handle else operand for operand, is_handle in operands)
                procedures += [f"elemental logical function {name}(a, b)",
                               *(f"{f'type({type_name})' if is_handle else 'integer'}, intent(in) :: {operand}"
                                 for operand, is_handle in operands),
                               f"{name} = {f' {operator} '.join(values)}", "end function"]
    return interfaces, procedures


def sizeof(forms, error_is_optional):
    """Returns the interface and the procedures. A form is a name's end, a type and a shape."""
    names = [f"MPI_Sizeof_{end}" for end, _, _ in forms]
    procedures = []
    for name, (_, type_name, shape) in zip(names, forms):
        procedures += [f"subroutine {name}(x, size, ierror)", f"{type_name} :: x{shape}", "integer :: size",
                       f"integer{', optional' if error_is_optional else ''} :: ierror",
                       "size = storage_size(x) / 8",
                       f"{'if (present(ierror)) ' if error_is_optional else ''}ierror = 0", "end subroutine"]
    return ["interface MPI_Sizeof", *(f"module procedure {name}" for name in names), "end interface",
            *(f"private :: {name}" for name in names)], procedures


def status_conversions():
    """C's status has the layout of mpi_f08's."""
    for prefix, (first, second) in itertools.product(("", "P"), (("f", "f08"), ("f08", "f"), ("c", "f08"), ("f08", "c"))):
        yield f"subroutine {prefix}MPI_Status_{first}2{second}({first}_status, {second}_status, ierror)"
        for form in first, second:
            yield "integer :: f_status(5)" if form == "f" else f"type(MPI_Status) :: {form}_status"
        yield from ("integer, optional :: ierror", f"{second}_status = transfer({first}_status, {second}_status)",
                    "if (present(ierror)) ierror = 0", "end subroutine")


def handle_conversions():
    for handle in HANDLES:
        for name in (f"MPI_{handle}_c2f", f"MPI_{handle}_f2c") if handle != "File" else ():
            yield from (f"integer function {name}(x)", "integer, value :: x", f"{name} = x", "end function")


def callback(name, parameters, statements=()):
    """`parameters` maps each name to its type."""
    return [f"subroutine MPI_{name}({', '.join(parameters)})", *([] if statements else ["import"]),
            *(f"{type_name} :: {parameter}" for parameter, type_name in parameters.items()),
            *statements, "end subroutine"]


def f08_callbacks():
    """Returns the abstract interfaces and the predefined callbacks."""
    wide, pointer, datatype = "integer(kind=8)", "type(c_ptr), value", "type(MPI_Datatype)"
    error = {"ierror": "integer"}
    interfaces, predefined = ["abstract interface"], []
    for end, count in (("", "integer"), ("_c", wide)):
        interfaces += callback(f"User_function{end}",
                               dict(invec=pointer, inoutvec=pointer, len=count, datatype=datatype))
        conversion = dict(userbuf=pointer, datatype=datatype, count=count, filebuf=pointer, position=wide,
                          extra_state=wide, **error)
        interfaces += callback(f"Datarep_conversion_function{end}", conversion)
        predefined += callback(f"CONVERSION_FN_NULL{end}", conversion, ["ierror = 0"])
    for owner in OWNERS:
        key = dict(handle=datatype if owner == "Type" else f"type(MPI_{owner})", keyval="integer")
        copy = dict(**key, extra_state=wide, attribute_val_in=wide, attribute_val_out=wide, flag="logical", **error)
        delete = dict(**key, attribute_val=wide, extra_state=wide, **error)
        interfaces += callback(f"{owner}_copy_attr_function", copy)
        interfaces += callback(f"{owner}_delete_attr_function", delete)
        predefined += callback(f"{owner}_DUP_FN", copy,
                               ["attribute_val_out = attribute_val_in", "flag = .true.", "ierror = 0"])
        predefined += callback(f"{owner}_NULL_COPY_FN", copy, ["flag = .false.", "ierror = 0"])
        predefined += callback(f"{owner}_NULL_DELETE_FN", delete, ["ierror = 0"])
    for owner in ("Comm", "File", "Session", "Win"):
        interfaces += callback(f"{owner}_errhandler_function", dict(handle=f"type(MPI_{owner})", error_code="integer"))
    for name, middle in (("query", {"status": "type(MPI_Status)"}), ("free", {}), ("cancel", {"complete": "logical"})):
        interfaces += callback(f"Grequest_{name}_function", dict(extra_state=wide, **middle, **error))
    interfaces += callback("Datarep_extent_function", dict(datatype=datatype, extent=wide, extra_state=wide, **error))
    return [*interfaces, "end interface"], predefined


def f08_constants():
    for name, kind, value in constants():
        if kind in HANDLES:
            yield f"type(MPI_{kind}), parameter :: {name} = MPI_{kind}({value})"
        else:
            yield f"{scalar_type(kind)}, parameter :: {name} = {value}"
    yield "logical, parameter :: MPI_SUBARRAYS_SUPPORTED = .false."  # see Arrays in arrays.h
    yield "logical, parameter :: MPI_ASYNC_PROTECTS_NONBLOCKING = .true."


F08_MARKERS = (
    'type(MPI_Status), bind(c, name="MPIR_F08_MPI_STATUS_IGNORE_OBJ"), target :: MPI_STATUS_IGNORE',
    'type(MPI_Status), bind(c, name="MPIR_F08_MPI_STATUSES_IGNORE_OBJ"), target :: MPI_STATUSES_IGNORE(1)',
    'integer, bind(c, name="MPIR_F08_MPI_IN_PLACE"), target :: MPI_IN_PLACE',
    'integer, bind(c, name="MPIR_F08_MPI_BOTTOM"), target :: MPI_BOTTOM',
    "integer, target :: MPI_UNWEIGHTED(1), MPI_WEIGHTS_EMPTY(1), MPI_ERRCODES_IGNORE(1), MPI_BUFFER_AUTOMATIC",
    "character, target :: MPI_ARGV_NULL(1), MPI_ARGVS_NULL(1, 1)")


def mpi_modules():
    operators, comparing = comparisons([("{handle}{word}", True, True)])
    yield from module("mpi_constants", [], [*old_constants(), *handle_types(), *operators], comparing)

    def forms(**types):
        return [(end + vector, type_name, shape) for end, type_name in types.items()
                for vector, shape in (("", ""), ("v", "(*)"))]

    interface, sizing = sizeof(forms(i="integer", i1="integer(1)", i2="integer(2)", i8="integer(8)", r="real",
                                     d="real(8)", cx="complex", cx16="complex(8)", l="logical", ch="character"),
                               error_is_optional=False)
    _, as_in_mpich_5 = sizeof(forms(i4="integer", r4="real", r8="real(8)", cx8="complex", l4="logical",
                                    ch1="character"), error_is_optional=False)
    yield from module("mpi_sizeofs", [], interface, [*sizing, *as_in_mpich_5])
    yield from module("mpi_base", [], [*old_callbacks(), *old_interfaces(""), *old_interfaces("P")])
    yield from module("mpi", ["mpi_constants", "mpi_sizeofs", "mpi_base"], [])


def mpi_f08_modules():
    operators, comparing = comparisons([("{type}_{word}", True, True), ("{type}_f08_{word}_f", True, False),
                                        ("{type}_f_{word}_f08", False, True)])
    types = {"character": "character(len=*)", "logical": "logical",
             **{f"xint{8 * kind}": f"integer({kind})" for kind in (1, 2, 4, 8)},
             **{f"x{name}{8 * kind}": f"{name}({kind})" for name in ("real", "complex") for kind in (4, 8, 16)}}
    sizeof_interface, sizing = sizeof([(*form, "(..)") for form in types.items()], error_is_optional=True)
    yield from module("mpi_f08_types", [], [*handle_types(), *operators, *sizeof_interface],
                      [*comparing, *sizing, *status_conversions(), *handle_conversions()])
    yield from module("mpi_f08_compile_constants", ["mpi_f08_types"], f08_constants())
    yield from module("mpi_f08_link_constants", ["mpi_f08_types"], F08_MARKERS)
    c_pointer = "iso_c_binding, only: c_ptr"
    yield from module("mpi_f08_callbacks", [c_pointer, "mpi_f08_types"], *f08_callbacks())
    parts = [f"mpi_f08_{part}" for part in ("types", "compile_constants", "link_constants", "callbacks")]
    yield from module("pmpi_f08", parts, f08_interfaces(profiling=True))
    yield from module("mpi_f08", ["pmpi_f08"], f08_interfaces(profiling=False))


def source():
    lines = "\n".join([*mpi_modules(), *mpi_f08_modules()]).splitlines()
    return "! Generated from src/mpi/interface/functions.txt.\n" + "".join(
        " &\n".join(textwrap.wrap(line, 120, break_long_words=False)) + "\n" for line in lines)
