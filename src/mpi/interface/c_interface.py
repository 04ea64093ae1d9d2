"""c_interface.py PART: prints one of the things that C and the documents take from functions.txt.

functions    the declarations of mpi.h
refused      the list from which the library defines the functions that it refuses
document     the table of those in docs/mpi.md
"""

import sys
from collections.abc import Iterator

from table import BUFFERS, STRINGS, Argument, Function, functions, with_prefix

NOTICE = "/* Generated from src/mpi/interface/functions.txt. */"
SCALARS = {
    "": "int",
    "int": "int",
    "logical": "int",
    "weights": "int",
    "real": "double",
    "address": "MPI_Aint",
    "count": "MPI_Count",
    "offset": "MPI_Offset",
}


def c_type(kind: str) -> str:
    return SCALARS.get(kind) or with_prefix(kind)


def parameter(argument: Argument) -> str:
    name, kind = argument.name, argument.kind
    const = "" if argument.is_written else "const "
    if kind == "pointer" or name in ("extra_state", "attribute_val"):
        return f"void* {name}"
    if kind in BUFFERS + STRINGS:
        return f"{const}{'void' if kind in BUFFERS else 'char'}* {name}"
    if argument.shape == "[3,]":
        return f"int {name}[][3]"
    # Compilers would take MPI_STATUSES_IGNORE for an array that is too short.
    if kind == "Status":
        return f"{const}MPI_Status* {name}"
    if argument.shape or kind == "weights":
        return f"{const}{c_type(kind)} {name}[]"
    return f"{c_type(kind)}{'*' if argument.is_written or argument.is_procedure else ''} {name}"


def parameters(function: Function) -> str:
    return function.c_parameters or ", ".join(map(parameter, function.arguments)) or "void"


def prototype(function: Function, prefix: str = "") -> str:
    return f"{c_type(function.result)} {prefix}{function.c_name}({parameters(function)});"


def c_functions() -> list[Function]:
    return [function for function in functions() if "fortran" not in function.marks]


def declarations() -> Iterator[str]:
    yield NOTICE
    section = ""
    for function in c_functions():
        if not function.is_declared:
            continue
        if function.section != section:
            section = function.section
            yield f"\n/* {section} */"
        yield prototype(function) + (" /* refused */" if "refused" in function.marks else "")
        yield prototype(function, "P")


def refusals() -> Iterator[str]:
    yield NOTICE
    for function in c_functions():
        if "refused" not in function.marks:
            continue
        given = {argument.name for argument in function.arguments if not argument.is_written}
        comm = "comm" if "comm" in given else "MPI_COMM_WORLD"
        handler = "errhandler" if "errhandler" in given else "MPI_ERRHANDLER_NULL"
        yield f"SLUICE_REFUSED({function.c_name}, ({parameters(function)}), {comm}, {handler})"


def family_of(name: str) -> str:
    prefix, first_word, *_ = name.split("_")
    return f"{prefix}_*_enqueue" if name.endswith("_enqueue") else f"{prefix}_{first_word}*"


def document() -> Iterator[str]:
    """A family such as MPI_Win* stands for its functions, if all of them are refused."""
    calls = [each for each in c_functions() if not each.is_large and not each.result]
    rows: dict[str, list[str]] = {}
    for function in calls:
        if "refused" not in function.marks:
            continue
        family = family_of(function.c_name)
        members = [each for each in calls if family_of(each.c_name) == family]
        is_whole = len(members) > 2 and all("refused" in each.marks for each in members)
        rows.setdefault(function.section, []).append(family if is_whole else function.c_name)
    yield "| Part | Refused |\n|---|---|"
    for section, names in rows.items():
        yield f"| {section} | {' '.join(f'`{name}`' for name in dict.fromkeys(names))} |"


if __name__ == "__main__":
    parts = {"functions": declarations, "refused": refusals, "document": document}
    print("\n".join(parts[sys.argv[1]]()))
