#!/usr/bin/python3
"""Runs the benchmarks on Sluice, Open MPI and MPICH in turn, and writes tables and a plot."""

import argparse
import json
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from datetime import datetime, timezone
from fnmatch import fnmatch
from pathlib import Path

import table
from cases import CASES
from libraries import BENCH, BUILD, CORES, Floor, Mpich, Mpich5, OpenMpi, OpenMpi5, Sluice
from measure import measure
from score import problems


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["*"],
                        help="names or patterns among: " + ", ".join(case.name for case in CASES))
    parser.add_argument("--libraries", default="sluice,openmpi,mpich,openmpi5,mpich5",
                        help="default: %(default)s; there is also floor")
    parser.add_argument("--prefixes", type=Path, default=BUILD / "prefixes", metavar="FOLDER",
                        help="where openmpi5/ and mpich5/ are installed (default: build/prefixes)")
    parser.add_argument("--repeats", type=int, help="runs of each library (default: 3)")
    parser.add_argument("--quick", action="store_true",
                        help="one run each, and no search for the peers' best settings")
    parser.add_argument("--sluice-options", default="", metavar="'OPTIONS'",
                        help="for sluice run, as in --sluice-options='--pool 1M'")
    parser.add_argument("--baseline", type=Path, metavar="BUILD",
                        help="also run the Sluice in this build folder of another checkout")
    parser.add_argument("--variant", action="append", default=[], metavar="'OPTIONS'",
                        help="also run Sluice with these options or NAME=VALUE; may be repeated")
    parser.add_argument("--program-options", default="", metavar="'OPTIONS'",
                        help="added to each case's, as in --program-options='--steps 50'")
    parser.add_argument("--shape", type=int, nargs=2, metavar=("RANKS", "NODES"),
                        help="instead of each case's, for a machine with fewer cores")
    parser.add_argument("--brief", action="store_true",
                        help="end with a short line for each case, and write no tables or plot")
    parser.add_argument("--timeout", type=float, default=60, help="seconds for one run")
    parser.add_argument("--output", type=Path, default=BENCH.parent / "out/bench", metavar="FOLDER")
    arguments = parser.parse_args()
    arguments.repeats = arguments.repeats or (1 if arguments.quick else 3)

    for pattern in arguments.cases:
        if not any(fnmatch(case.name, pattern) for case in CASES):
            parser.error(f"no case is called {pattern}; --help lists them")
    arguments.cases = [replace(case, command=f"{case.command} {arguments.program_options}".strip())
                       for case in CASES
                       if any(fnmatch(case.name, pattern) for pattern in arguments.cases)]
    if arguments.shape:
        ranks, nodes = arguments.shape
        arguments.cases = [replace(case, ranks=ranks, nodes=nodes, cores=None)
                           for case in arguments.cases]

    known = {library.name: library for library in
             (Sluice("sluice", BUILD, arguments.sluice_options), Floor("floor"), OpenMpi(), Mpich(),
              OpenMpi5(arguments.prefixes.resolve()), Mpich5(arguments.prefixes.resolve()))}
    names = arguments.libraries.split(",")
    if not known.keys() >= set(names):
        parser.error(f"--libraries takes some of {','.join(known)}")
    arguments.libraries = [known[name] for name in names]
    if arguments.baseline:
        arguments.libraries.append(Sluice("baseline", arguments.baseline.resolve()))
    arguments.libraries += [Sluice(options, BUILD, f"{arguments.sluice_options} {options}")
                            for options in arguments.variant]
    return arguments


def build(libraries: list) -> None:
    """Each peer has a folder of its own, so they are built side by side."""
    with ThreadPoolExecutor() as builders:
        peers = [builders.submit(library.build) for library in libraries if library.is_peer]
        for library in libraries:
            if not library.is_peer:
                library.build()
        for peer in peers:
            peer.result()


def contenders(case, libraries):
    if not case.against:
        return libraries
    variants = [library.variant(case.against) for library in libraries if library.name == "sluice"]
    return [library for library in libraries if not library.is_peer] + variants


def describe_context(repeats):
    def said_by(*command):
        return subprocess.run(command, cwd=BENCH, capture_output=True, text=True).stdout.strip()

    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return {
        "date": datetime.now(timezone.utc).strftime("%Y-%m-%d %H:%M UTC"),
        "commit": said_by("git", "describe", "--always", "--dirty"),
        "machine": f"{CORES} cores of {model[1] if model else said_by('uname', '-m')}",
        "peers": said_by("dpkg-query", "-W", "-f", "${Package} ${Version} ", "mpich", "openmpi-bin"),
        "runs of each": repeats,
    }


def write_results(folder, outcomes, context, brief):
    folder.mkdir(parents=True, exist_ok=True)
    raw = {"context": context, "cases": [asdict(outcome) for outcome in outcomes]}
    (folder / "results.json").write_text(json.dumps(raw, indent=1) + "\n")
    if brief:
        return
    import plot  # late, because matplotlib takes a while to load

    (folder / "results.md").write_text(table.document(outcomes, context))
    if not plot.draw(outcomes, folder / "results.png"):
        (folder / "results.png").unlink(missing_ok=True)


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the running job is stopped
    context = describe_context(arguments.repeats)
    try:
        build(arguments.libraries)
    except subprocess.CalledProcessError as error:
        sys.exit(f"{error.stdout.decode()}\nthe build failed: {error}")

    outcomes = []
    try:
        for case in arguments.cases:
            outcomes.append(measure(case, contenders(case, arguments.libraries), arguments.repeats,
                                    arguments.timeout, try_settings=not arguments.quick))
    except KeyboardInterrupt:
        sys.exit(f"interrupted; the finished cases are in {arguments.output}")
    finally:
        write_results(arguments.output, outcomes, context, arguments.brief)
    print(f"\nThe results are in {arguments.output}")
    print(table.brief(outcomes) if arguments.brief else table.summary(outcomes))
    return 1 if any(problems(outcome) for outcome in outcomes) else 0


if __name__ == "__main__":
    sys.exit(main())
