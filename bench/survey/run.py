#!/usr/bin/python3
"""Times a few hundred uses of MPI on Sluice and its peers in turn, and prints the worst first."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from fnmatch import fnmatch
from pathlib import Path
from statistics import geometric_mean, median
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "driver"))

from cases import Case  # noqa: E402
from libraries import BUILD, Launch, Mpich, Mpich5, OpenMpi, OpenMpi5, Sluice  # noqa: E402
from measure import stop  # noqa: E402

# Microseconds, by nodes and row, and then by contender. Each setting of a peer is a contender.
Times = dict[tuple[int, str], dict[str, list[float]]]
OURS = ("sluice", "baseline")
SAME_COMPILERS = {"MPICH_CXX": "g++", "OMPI_CXX": "g++", "MPICH_FC": "gfortran",
                  "OMPI_FC": "gfortran"}


@dataclass(order=True)
class Score:
    ratio: float  # of speeds, so above 1 is ours
    row: str
    nodes: int
    ours: list[float]
    peer: str
    theirs: list[float]

    def __str__(self) -> str:
        def spread(times: list[float]) -> str:
            return f"{median(times):.4g} [{min(times):.4g}-{max(times):.4g}]"
        return (f"{self.ratio:5.2f} {self.row:38} {self.nodes:5} {spread(self.ours):26} "
                f"{self.peer} {spread(self.theirs)}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=["*"], help="patterns, such as 'halo.*'")
    parser.add_argument("--ranks", type=int, default=8, help="default: 8, each on its own core")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4], help="default: 1 4")
    parser.add_argument("--repeats", type=int, default=3, help="turns of all (default: 3)")
    parser.add_argument("--settings", type=int, default=2,
                        help="how many of each peer's settings compete (default: 2)")
    parser.add_argument("--peers", default="openmpi,mpich,openmpi5,mpich5",
                        help="default: %(default)s")
    parser.add_argument("--prefixes", type=Path, default=BUILD / "prefixes", metavar="FOLDER",
                        help="where openmpi5/ and mpich5/ are installed, each with its mpi4py")
    parser.add_argument("--baseline", type=Path, metavar="BUILD",
                        help="also run the Sluice in this build folder of another checkout")
    parser.add_argument("--peers-from", type=Path, metavar="FILE",
                        help="take the peers' times from an earlier --output, and run only Sluice")
    parser.add_argument("--timeout", type=float, default=120, help="seconds for one run")
    parser.add_argument("--output", type=Path, default=BUILD.parent / "out/survey.json")
    arguments = parser.parse_args()
    if any(arguments.ranks % divisor for divisor in (2, *arguments.nodes)):
        parser.error("--ranks must be even, and a multiple of --nodes")
    return arguments


def chosen_libraries(arguments: argparse.Namespace) -> list[Any]:
    prefixes = arguments.prefixes.resolve()
    peers = {peer.name: peer for peer in (OpenMpi(), Mpich(), OpenMpi5(prefixes), Mpich5(prefixes))}
    libraries: list[Any] = [Sluice("sluice")]
    if arguments.baseline:
        libraries.append(Sluice("baseline", arguments.baseline.resolve()))
    for name in [] if arguments.peers_from else arguments.peers.split(","):
        if name not in peers:
            sys.exit(f"--peers takes some of {','.join(peers)}")
        if peers[name].installed():
            libraries.append(peers[name])
        else:
            print(f"{name} is not installed", file=sys.stderr)
    return libraries


def compiled(library: Any, wrapper: str, flags: list[str], sources: list[Path]) -> Path | None:
    program: Path = BUILD / "survey" / f"{library.name}-{wrapper}"
    newest = max(path.stat().st_mtime for path in [*sources, HERE / "survey.h"])
    if program.exists() and program.stat().st_mtime > newest:
        return program
    program.parent.mkdir(exist_ok=True)
    tool = library.tool(wrapper) if library.is_peer else library.build_folder / "bin" / wrapper
    if library.is_peer and library.prefix:
        flags = [*flags, f"-Wl,-rpath,{library.prefix}/lib"]
    result = subprocess.run([tool, "-O2", *flags, *sources, "-o", program], text=True, check=False,
                            capture_output=True, env=os.environ | SAME_COMPILERS)
    if result.returncode == 0:
        return program
    print(f"{library.name}'s {wrapper} failed: {result.stderr[-300:]}", file=sys.stderr)
    if not library.is_peer:
        sys.exit(1)
    return None


def commands(library: Any, arguments: argparse.Namespace) -> Iterator[str]:
    def is_wanted(group: str) -> bool:
        return any(fnmatch(group, pattern.split(".")[0]) for pattern in arguments.rows)

    flags = ["-std=c++20", "-DOMPI_SKIP_MPICXX", "-DMPICH_SKIP_MPICXX"]
    if program := compiled(library, "mpicxx", flags, sorted(HERE.glob("*.cpp"))):
        yield " ".join([str(program), *arguments.rows])
    fortran = [HERE / "survey.f90"]
    if is_wanted("fortran") and (program := compiled(library, "mpifort", [], fortran)):
        yield str(program)
    # Sluice runs the mpi4py that was built for MPICH.
    prefix = arguments.prefixes.resolve() / (library.name if library.is_peer else "mpich5")
    if is_wanted("mpi4py") and any(prefix.glob("lib/python*/site-packages/mpi4py")):
        yield f"{prefix}/bin/python {HERE}/survey.py"


def output_of(launch: Launch, timeout: float) -> str:
    """Some peers hang in MPI_Finalize, so a job is stopped soon after its last line."""
    with tempfile.NamedTemporaryFile() as output:
        process = subprocess.Popen(launch.arguments, env=os.environ | launch.environment,
                                   stdin=subprocess.DEVNULL, stdout=output,
                                   stderr=subprocess.STDOUT, start_new_session=True)
        deadline = time.monotonic() + timeout
        try:
            while process.poll() is None and time.monotonic() < deadline:
                if "FINISHED" in Path(output.name).read_text(errors="replace"):
                    deadline = min(deadline, time.monotonic() + 0.3)
                time.sleep(0.1)
        finally:
            stop(process)
        return Path(output.name).read_text(errors="replace")


def measure_all(arguments: argparse.Namespace) -> tuple[Times, list[str]]:
    """Also returns the contenders that failed or gave a wrong answer."""
    libraries = chosen_libraries(arguments)
    with ThreadPoolExecutor() as pool:
        built = list(pool.map(lambda library: list(commands(library, arguments)), libraries))
    runs = []
    for nodes in arguments.nodes:
        for library, its_commands in zip(libraries, built, strict=True):
            for command in its_commands:
                case = Case("survey", arguments.ranks, nodes, command, (), cores=arguments.ranks)
                if reason := library.why_not(case):
                    sys.exit(f"{library.name} cannot run: {reason}")
                bound = library.launches(case)[::2]  # every other one leaves its ranks unbound
                for number, launch in enumerate(bound[:arguments.settings], 1):
                    name = f"{library.name}/{number}" if library.is_peer else library.name
                    runs.append((nodes, name, launch))
    times: Times = defaultdict(lambda: defaultdict(list))
    failed = []
    for nodes, name, launch in arguments.repeats * runs:
        output = output_of(launch, arguments.timeout)
        if "FINISHED" not in output:
            failed.append(name)
            print(f"{name} did not finish on {nodes} nodes: {output[-300:]}", file=sys.stderr)
        for words in map(str.split, output.splitlines()):
            if len(words) == 3 and words[0] == "ROW":
                times[nodes, words[1]][name].append(float(words[2]))
    return times, failed


def add_peers(times: Times, earlier: list[dict[str, Any]]) -> None:
    for entry in earlier:
        if (key := (entry["nodes"], entry["row"])) in times:
            times[key].update({name: us for name, us in entry["us"].items() if name not in OURS})


def scores_of(contender: str, times: Times) -> list[Score]:
    scores = []
    for (nodes, row), by_name in times.items():
        peers = [(median(runs), name) for name, runs in by_name.items() if name not in OURS]
        if peers and contender in by_name:
            (best, peer), ours = min(peers), by_name[contender]
            scores.append(Score(best / median(ours), row, nodes, ours, peer, by_name[peer]))
    return sorted(scores)


def summary(scores: list[Score]) -> str:
    groups = defaultdict(list)
    for score in scores:
        groups[score.row.split(".")[0]].append(score.ratio)
    means = ", ".join(f"{name} {geometric_mean(each):.2f}" for name, each in sorted(groups.items()))
    return (f"{geometric_mean([score.ratio for score in scores]):.2f} over {len(scores)} rows, "
            f"{sum(score.ratio < 0.5 for score in scores)} under 0.5 ({means})")


def main() -> int:
    arguments = parse_arguments()
    earlier = json.loads(arguments.peers_from.read_text()) if arguments.peers_from else []
    times, failed = measure_all(arguments)
    add_peers(times, earlier)
    arguments.output.parent.mkdir(parents=True, exist_ok=True)
    arguments.output.write_text(json.dumps(
        [{"nodes": nodes, "row": row, "us": by_name} for (nodes, row), by_name in times.items()]))
    print(f"speed {'row':38} nodes {'Sluice: median µs [range]':26} the best peer and its setting")
    print(*scores_of("sluice", times), sep="\n")
    for contender in OURS:
        for nodes in arguments.nodes:
            if scores := [score for score in scores_of(contender, times) if score.nodes == nodes]:
                print(f"{contender}, nodes {nodes}: {summary(scores)}")
    return int("sluice" in failed)


if __name__ == "__main__":
    sys.exit(main())
