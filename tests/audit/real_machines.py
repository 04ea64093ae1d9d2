#!/usr/bin/env python3
"""The audit on real machines: see README.md. It needs only Python, and the same build on each."""

import argparse
import collections
import json
import lzma
import sys
import time
from pathlib import Path

import member
import results
import unattended
import verdict
from machine import KIB, Job, Machine
from summary import summarize_machine

JOIN_SECONDS = 15
ENDING_SECONDS = 45


def run(arguments):
    job = Job(
        ranks=arguments.machines * arguments.ranks_each,
        machines=arguments.machines,
        program=arguments.program,
        seconds=arguments.seconds,
        pool=1024 * KIB,
        options=("--join-timeout", 5 if arguments.again else JOIN_SECONDS, "--grace", 5),
    )
    name = f"machine-{arguments.machine_id}{'-again' if arguments.again else ''}"
    machine = Machine(
        arguments.build,
        arguments.records / arguments.name / name,
        job,
        number=arguments.machine_id,
        join=arguments.join,
        stranger=arguments.again,
    )
    deadline = time.time() + JOIN_SECONDS + job.seconds + ENDING_SECONDS
    for strike in arguments.strike:
        victim, target, wait, *seconds = strike.split(":")
        if int(victim) == arguments.machine_id:
            while not machine.ranks_that_wrote("step 2 ") and time.time() < deadline:
                time.sleep(0.1)
            time.sleep(float(wait))
            machine.pause(target, float(seconds[0])) if seconds else machine.kill(target)
    machine.finish(deadline)


def pack(arguments):
    runs = collections.defaultdict(list)
    for launch in arguments.records.glob("*/*/launch.json"):
        runs[launch.parent.parent.name].append(summarize_machine(launch.parent))
    arguments.file.write_bytes(lzma.compress(json.dumps(runs).encode()))
    print(f"{len(runs)} runs in {arguments.file.stat().st_size} bytes")


def parse_fault(text):
    name, kind, at, *rest = text.split(":")
    if kind == "lost":
        return name, {"kind": kind, "at": float(at), "machines": list(map(int, rest[0].split(",")))}
    return name, {"kind": kind, "at": float(at), **({"seconds": float(rest[0])} if rest else {})}


def judge(machines, faults):
    try:
        judged = verdict.Verdict(sorted(machines, key=lambda each: each["id"]), faults)
    except ValueError as error:  # a pause that overran, for example
        return verdict.outcome_of_hang(f"not judged: {error}")
    unattended.judge(judged)
    return judged.outcome()


def check(arguments):
    runs = collections.defaultdict(list)
    for path in arguments.folder.rglob("*.json.xz"):
        for name, machines in json.loads(lzma.decompress(path.read_bytes())).items():
            runs[name] += machines
    if unknown := {name for name, _ in arguments.fault} - set(runs) or not runs:
        sys.exit(f"no records of {unknown if runs else 'any run'}")
    outcomes = {}
    for name in sorted(runs, key=lambda name: runs[name][0]["began"]):
        faults = [fault for run_name, fault in arguments.fault if run_name == name]
        outcomes[name] = judge(runs[name], faults)
        print(results.describe(name, outcomes[name]))
    sites = {(each["id"], json.dumps(each.get("site"))) for run in runs.values() for each in run}
    for site, count in collections.Counter(site for _, site in sites if site != "null").items():
        print(f"{count} machines: {site}")
    print("\n" + results.table(outcomes))
    sys.exit(any(outcome["complaints"] for outcome in outcomes.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("run", help="one machine's part in one job; needs SLUICE_SECRET")
    command.set_defaults(action=run)
    command.add_argument("records", type=Path, help="a folder that outlasts the faults")
    command.add_argument("name", help="of this job")
    command.add_argument("--build", type=Path, required=True)
    command.add_argument("--machines", type=int, required=True)
    command.add_argument("--machine-id", type=int, required=True)
    command.add_argument("--join", required=True, metavar="HOST:PORT")
    command.add_argument("--ranks-each", type=int, default=4)
    command.add_argument("--program", choices=verdict.LOADS, default="load")
    command.add_argument("--seconds", type=float, default=40)
    command.add_argument("--again", action="store_true", help="a restart, which must be refused")
    command.add_argument(
        "--strike",
        action="append",
        default=[],
        metavar="MACHINE:TARGET:WAIT[:SECONDS]",
        help="kill that machine's rank, agent or machine, or pause it for SECONDS",
    )

    command = commands.add_parser("pass", help="one machine's part in many jobs and their faults")
    command.set_defaults(action=unattended.play)
    member.add_arguments(command)
    command.add_argument("--passes", type=int, default=1, help="each takes 150 s")
    command.add_argument(
        "--within", type=float, metavar="SECONDS", help="end by then, come what may"
    )
    command.add_argument("--keep-records", type=Path, metavar="FOLDER", help="the ranks' own")

    command = commands.add_parser("pack", help="boil this machine's records down to one small file")
    command.set_defaults(action=pack)
    command.add_argument("records", type=Path)
    command.add_argument("file", type=Path, help="NAME.json.xz")

    command = commands.add_parser("check", help="judge all machines' packed files")
    command.set_defaults(action=check)
    command.add_argument("folder", type=Path)
    command.add_argument(
        "--fault",
        action="append",
        default=[],
        type=parse_fault,
        help="NAME:lost:TIME:MACHINE,... or NAME:pause|cut:TIME[:SECONDS], in Unix time",
    )

    arguments = parser.parse_args()
    arguments.action(arguments)


if __name__ == "__main__":
    main()
