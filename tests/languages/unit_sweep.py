"""Builds and runs kinds of program unit x traps x interfaces x options, in one source and in many.

Each program is right, refused (by mpifort, the linker or the library), rejected (by gfortran
itself), or WRONG. With a plain array in the trap's place, it must be right."""

import argparse
import collections
import itertools
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from job_test import BUILD, sluice_run
from program_units import COUNT, ROUTES, TRAPS, UNITS

INTERFACES = ("use mpi", "include 'mpif.h'")
BASE = """module base
use iso_c_binding
{interface}
type point
real(8) x, y, z
end type
type wave
complex(8) z(8)
end type
integer request, ierr
type(point), target :: points(8)
type(wave), target :: w
complex(8), target :: z(8)
real(8), target :: plain(8), field(3, 8)
real(8), pointer :: aimed_data(:)
real(8), allocatable, target :: grid(:, :)
real(8), parameter :: sent(8) = [1, 2, 3, 4, 5, 6, 7, 8]
end module
"""
MAIN = f"""{{program}}
use base
use halo
{{declare}}
call MPI_Init(ierr)
allocate (grid(3, 8))
AIM
{{call}}
call MPI_Send(sent, {COUNT}, ierr)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierr)
print *, merge('right', 'wrong', all(RECEIVED == sent))
call MPI_Finalize(ierr)
contains
{{internal}}
end
"""
VALUES = {"z%im": "aimag(z)", "w%z%re": "real(w%z)"}
REFUSAL = re.compile(
    r"mpifort: (?!cannot|the calls)|in this program or one of its libraries|rebuild|the buffer "
)


def sources(unit, trap, buffer, interface, is_apart):
    text = "---\n".join([BASE.format(interface=interface), unit.library, MAIN.format(**vars(unit))])
    if "external MPI_Irecv" in trap.body:
        text = text.replace("use mpi", "use mpi, unused => MPI_Irecv")
    parts = {
        "DUMMY": trap.dummy,
        "BODY": trap.body,
        "@": buffer,
        "RECEIVED": VALUES.get(buffer, buffer),
        "AIM": "aimed_data => points%y" * (buffer == "aimed_data"),
    }
    for mark, part in parts.items():
        text = text.replace(mark, part)
    return text.split("---\n") if is_apart else [text.replace("---\n", "")]


def outcome(unit, trap, buffer, interface="use mpi", option="-O2", is_apart=False):
    """The verdict, and what the last step printed."""
    with tempfile.TemporaryDirectory() as folder:
        texts = sources(unit, trap, buffer, interface, is_apart)
        paths = [Path(folder, f"part{number}.f90") for number in range(len(texts))]
        for path, text in zip(paths, texts, strict=True):
            path.write_text(text)
        options = [option, "-w", *unit.options.split()]
        program = Path(folder, "program")
        for command in (
            [BUILD / "bin/mpifort", *options, *paths, "-o", program],
            sluice_run(program, ranks=1),
        ):
            result = subprocess.run(
                command, cwd=folder, capture_output=True, text=True, timeout=600
            )
            if result.returncode == 0:
                continue
            is_rejected = re.search(r"^Error: |internal compiler error", result.stderr, re.M)
            return "refused" if REFUSAL.search(
                result.stderr
            ) else "rejected" if is_rejected else "FAILED", result.stderr
        return "right" if "right" in result.stdout else "WRONG", result.stdout


def pairs():
    """Each unit with each trap that it can take, and each route."""
    for (unit_name, unit), (trap_name, trap) in itertools.product(UNITS.items(), TRAPS.items()):
        if not (unit.is_interoperable and "class" in trap.dummy):
            yield f"{unit_name}: {trap_name}", unit, trap
    for name, (unit, trap) in ROUTES.items():
        yield f"route: {name}", unit, trap


def judge(name, unit, trap, *how):
    """The verdict, and a complaint if it is a bad one."""
    verdict, output = outcome(unit, trap, trap.buffer, *how)
    if verdict == "refused":
        control, output = outcome(unit, trap, "plain", *how)
        verdict = {"right": "refused", "rejected": "rejected"}.get(
            control, f"PLAIN ARRAY {control}"
        )
    return verdict, "" if verdict in (
        "right",
        "refused",
    ) else f"{verdict}: {name} {how}: {' '.join(output.split())[-250:]}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--only", default="", help="a pattern for 'UNIT: TRAP' or 'route: NAME'")
    parser.add_argument(
        "--one-way", action="store_true", help="take interfaces, options and sources in turn"
    )
    arguments = parser.parse_args()
    ways = list(itertools.product(INTERFACES, ("-O0", "-O2"), (False, True)))
    chosen = [pair for pair in pairs() if re.search(arguments.only, pair[0])]
    cases = [
        (*pair, *way)
        for number, pair in enumerate(chosen)
        for way in (
            [ways[(number + number // len(ways)) % len(ways)]] if arguments.one_way else ways
        )
    ]
    verdicts = collections.Counter()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for verdict, complaint in pool.map(lambda case: judge(*case), cases):
            verdicts[verdict] += 1
            if complaint:
                print(complaint, flush=True)
    print(dict(verdicts))
    return any(verdict not in ("right", "refused", "rejected") for verdict in verdicts)


if __name__ == "__main__":
    sys.exit(main())
