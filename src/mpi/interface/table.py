"""Reads functions.txt, whose head explains it, and the constants of mpi.h."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
HANDLES = ("Comm", "Datatype", "Errhandler", "File", "Group", "Info", "Message", "Op", "Request",
           "Session", "Win")
BUFFERS = ("message", "buffer", "storage", "location", "variable")
STRINGS = ("string", "text")
WIDE_INTEGERS = ("address", "count", "offset")


def with_prefix(name: str) -> str:
    if name.startswith(("MPIR_", "QMPI_")):
        return name
    return f"MPI{name}" if name.startswith("X_") else f"MPI_{name}"


@dataclass(frozen=True)
class Argument:
    name: str
    kind: str
    large_kind: str
    is_written: bool
    shape: str  # "", "[]" or "[3,]"

    @staticmethod
    def parse(word):
        star, name, kind, large_kind, shape = re.fullmatch(
            r"(\*?)(\w+)(?::(\w+)(?:\|(\w+))?(\[.*\])?)?", word).groups("")
        return Argument(name, kind or "int", large_kind or kind or "int", bool(star), shape)

    @property
    def is_procedure(self):
        return "_function" in self.kind


@dataclass(frozen=True)
class Function:
    row_name: str
    arguments: tuple
    marks: frozenset
    result: str  # "" for a subroutine with IERROR
    c_parameters: str  # "" if they follow from the arguments
    section: str

    @property
    def is_large(self):
        return self.row_name.endswith("_c")

    @property
    def name(self):
        """As a Fortran program spells it."""
        return with_prefix(self.row_name.removesuffix("_c"))

    @property
    def c_name(self) -> str:
        return with_prefix(self.row_name)

    @property
    def is_declared(self) -> bool:
        """A build that looks for one of MPICH's extensions must not find one that is refused."""
        return self.c_name.startswith("MPI_") or "refused" not in self.marks

    @property
    def in_f08(self):
        return not self.marks & {"old", "c"}

    @property
    def in_old_interfaces(self):
        return not self.marks & {"f08", "c"}

    @property
    def buffers(self):
        return [argument for argument in self.arguments if argument.kind in BUFFERS]

    @property
    def moves_data(self):
        return any(buffer.kind in ("message", "buffer") for buffer in self.buffers)

    @property
    def needs_descriptors(self) -> bool:
        """Whether it matters that a buffer has strides."""
        return self.moves_data or any(buffer.kind == "storage" for buffer in self.buffers)

    @property
    def keeps_buffers(self):
        """Whether a request goes on using the buffers after the call."""
        return (any(buffer.kind != "location" for buffer in self.buffers)
                and self.arguments[-1].kind == "Request")

    def f08_name(self, profiling=False):
        """The specific procedure's, which is part of MPICH's binary interface."""
        prefix, rest = self.name.split("_", 1)
        return (f"{f'P{prefix}R' if profiling else prefix}_{rest}_f08{'ts' if self.buffers else ''}"
                f"{'_large' if self.is_large else ''}")

    def f08_symbols(self) -> list[str]:
        """MPICH 5 has renamed the large-count forms."""
        names = [self.f08_name(profiling).lower() for profiling in (False, True)]
        return names + [re.sub(r"(_f08.*)_large", r"_c\1", name) for name in names if self.is_large]


def forms_of(function):
    yield function
    if "collective" in function.marks:
        name = function.row_name
        info, request = Argument.parse("info:Info"), Argument.parse("*request:Request")
        yield replace(function, row_name=f"I{name.lower()}", arguments=(*function.arguments, request))
        yield replace(function, row_name=f"{name}_init",
                      arguments=(*function.arguments, info, request))


def large_form_of(function: Function) -> Function:
    """Fortran has none if it would differ only by a count for an address, which is the same type."""
    is_same = all(each.kind in (each.large_kind, "address") for each in function.arguments)
    return replace(function, row_name=f"{function.row_name}_c",
                   arguments=tuple(replace(each, kind=each.large_kind) for each in function.arguments),
                   marks=function.marks | {"c" if is_same else "f08"})


def functions() -> Iterator[Function]:
    section = ""
    for line in (FOLDER / "functions.txt").read_text().replace("\n    ", " ").splitlines():
        if not line or line.startswith("#"):
            section = line[2:]
            continue
        text, _, c_parameters = line.removesuffix(")").partition("(")
        name, *words = text.split()
        row = Function(name, tuple(Argument.parse(word) for word in words if word[0] not in "+="),
                       frozenset(word[1:] for word in words if word[0] == "+"),
                       "".join(word[1:] for word in words if word[0] == "="), c_parameters, section)
        for function in forms_of(row):
            yield function
            if any(argument.kind != argument.large_kind for argument in function.arguments):
                yield large_form_of(function)


def constants():
    """Yields the name, the kind and the value of each constant that Fortran has."""
    header = "".join((FOLDER / "../../../include/sluice_mpi" / name).read_text()
                     for name in ("constants.h", "newer_constants.h"))
    pattern = r"^#define (MPI_\w+) \(*(?:MPI_(\w+)\))?(-?\d\w*)\)?$"
    for name, handle, text in re.findall(pattern, header, re.MULTILINE):
        value = (int(text, 0) + 2**31) % 2**32 - 2**31
        if name.startswith(("MPI_T_", "MPI_F_")) and not name.startswith("MPI_T_ERR_"):
            continue
        if name.startswith("MPI_MAX_"):
            value -= 1  # C counts the final null
        elif value >> 24 in (0x64, 0x66):
            value += 1  # a predefined key of an attribute
        yield name, "offset" if name == "MPI_DISPLACEMENT_CURRENT" else handle or "int", value
    for name, value in dict(STATUS_SIZE=5, SOURCE=3, TAG=4, ERROR=5, INTEGER_KIND=4, ADDRESS_KIND=8,
                            COUNT_KIND=8, OFFSET_KIND=8).items():
        yield f"MPI_{name}", "int", value
