#!/usr/bin/env python3
"""Plays the scenarios on this host, as root, and prints a row for each promise."""

import argparse
import concurrent.futures
import fnmatch
import os
import shutil
import sys
import tempfile
from pathlib import Path

import chance
import doctor
import libfabric
import network
import results
import verdict
from scenarios import SCENARIOS


def find(name):
    kind, _, seed = name.rpartition("-")
    return SCENARIOS.get(name) or {"seed": chance.draw, "paths": chance.draw_on_paths}[kind](
        int(seed)
    )


def play(name, folder, bulk):
    """Records are kept only if there is something to see in them."""
    scenario = libfabric.with_bulk(find(name), bulk) if bulk else find(name)
    try:
        outcome = scenario.play(folder).outcome()
    except TimeoutError as error:
        outcome = verdict.outcome_of_hang(str(error))
    if name in doctor.FORGERIES and not outcome["complaints"]:
        accepted = doctor.forgeries_accepted(folder, doctor.FORGERIES[name])
        outcome["checked"].add("checker")
        outcome["complaints"] += [("checker", f"it accepted {forgery}") for forgery in accepted]
    if not outcome["complaints"]:
        shutil.rmtree(folder)
    return outcome


def audit(names, jobs, bulk=None):
    """True if every promise was kept."""
    folder, outcomes = Path(tempfile.mkdtemp(prefix="sluice-audit-")), {}
    with concurrent.futures.ProcessPoolExecutor(jobs) as pool:
        running = {pool.submit(play, name, folder / name, bulk): name for name in names}
        for future in concurrent.futures.as_completed(running):
            outcomes[running[future]] = future.result()
            print(results.describe(running[future], future.result()), flush=True)
    print("\n" + results.table(outcomes))
    if any(folder.iterdir()):
        print(f"The records of what failed are in {folder}")
        return False
    folder.rmdir()
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="of scenarios, such as 'kill-*'")
    parser.add_argument(
        "--seeds", type=int, nargs=2, metavar=("FIRST", "END"), help="play random scenarios instead"
    )
    parser.add_argument(
        "--paths", action="store_true", help="aim the seeds at the paths from rank to rank"
    )
    parser.add_argument("--bulk", help="give every job this --bulk, such as libfabric:net")
    parser.add_argument(
        "--jobs", type=int, default=max(1, os.cpu_count() // 4), help="scenarios at a time"
    )
    arguments = parser.parse_args()
    names = [
        name
        for name in SCENARIOS
        if any(fnmatch.fnmatch(name, each) for each in arguments.patterns)
    ]
    if arguments.seeds:
        kind = "paths" if arguments.paths else "seed"
        names = [f"{kind}-{seed}" for seed in range(*arguments.seeds)]
    if not names:
        sys.exit("the scenarios are: " + " ".join(SCENARIOS))
    if any(find(name).networked for name in names) and not network.is_possible():
        sys.exit("these scenarios need network namespaces and nftables, so run as root")
    sys.exit(not audit(names, arguments.jobs, arguments.bulk))


if __name__ == "__main__":
    main()
