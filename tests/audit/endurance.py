#!/usr/bin/env python3
"""The main job for hours on real machines, with constant overflow and with pauses and cuts that must
be only delay. `run` plays one machine's part, and `check` judges them all. See README.md."""

import argparse
import contextlib
import json
import random
import re
import time
import urllib.request
from pathlib import Path

import drift
import member
from machine import KIB, Job, Machine
from member import Member, later, sleep_until

LONGEST_FAULT_SECONDS = 8.8
CALM_SECONDS = (5, 25)  # between one fault and the next, since faults that overlap add up
CALM_ENDS_SECONDS = 15
LATEST_START_SECONDS = 1  # a fault that is later than this could run into the next
SAMPLE_SECONDS = 5
ENDING_SECONDS = 120
KINDS = ("rank", "agent", "machine", "cut", "one-way cut")
# The busiest collector gets about 21 KB from each rank in every step, and is always late for them.
POOL_FOR_EACH_RANK = 4 * KIB
OVERFLOW = ("--late-every", 1, "--late-ms", 20, "--rest-ms", drift.REST_MS)


class MainJobMachine(Machine):
    def program(self, build, job):
        length = ("--steps", 100_000_000, "--seconds", job.seconds)
        return (build / "bench/main_job", *length, *OVERFLOW, "--progress")

    def victims(self, target):
        if target == "rank":
            return [random.choice(super().victims("main_job"))]
        return super().victims(target)


def draw_faults(seed, machines, seconds):
    """Yields the time, length, victim and kind of each. Half are short, as real stalls are."""
    dice, at = random.Random(seed), CALM_ENDS_SECONDS
    while at + LONGEST_FAULT_SECONDS + CALM_ENDS_SECONDS < seconds:
        length = dice.uniform(0.05, dice.choice((2, LONGEST_FAULT_SECONDS)))
        yield at, length, dice.randrange(machines), dice.choice(KINDS)
        at += length + dice.uniform(*CALM_SECONDS)


def make_faults(own, machine, start, faults):
    for at, seconds, victim, kind in faults:
        if victim != own.number:
            continue
        sleep_until(start + at)
        began = time.time()
        if began > start + at + LATEST_START_SECONDS:
            continue
        if not kind.endswith("cut"):
            machine.pause(kind, seconds)
        elif own.network.cut(own.all_but([victim]), seconds, both_ways=kind == "cut"):
            machine.note(kind=kind, at=began, seconds=seconds)


def measure(pid):
    """Its private and its shared memory in KiB, and its descriptors."""
    status = Path(f"/proc/{pid}/status").read_text()
    sizes = [int(re.search(rf"{name}:\s+(\d+)", status)[1]) for name in ("RssAnon", "RssShmem")]
    return [*sizes, len(list(Path(f"/proc/{pid}/fd").iterdir()))]


def role_of(pid, name):
    rank = re.search(rb"\0PMI_RANK=(\d+)", b"\0" + Path(f"/proc/{pid}/environ").read_bytes())
    return f"rank {int(rank[1])}" if rank else name


class Watcher:
    """Appends to samples.jsonl, so that a run can be looked at before it has ended."""

    def __init__(self, machine, ranks, metrics):
        self.machine, self.ranks, self.metrics = machine, ranks, metrics
        self.roles, self.output_read = {}, 0

    def write(self, **sample):
        with open(self.machine.folder / "samples.jsonl", "a") as file:
            file.write(json.dumps(sample, separators=(",", ":")) + "\n")

    def watch_steps(self):
        """Rank 0 prints a line about once a second, and the file's time tells when the last came."""
        output = self.machine.folder / "output"
        while self.machine.launcher.poll() is None:
            time.sleep(0.25)
            status = output.stat()
            with open(output, "rb") as file:
                file.seek(self.output_read)
                news = file.read(status.st_size - self.output_read)
            self.output_read = status.st_size
            if steps := re.findall(rb"^step (\d+)\n", news, re.MULTILINE):
                self.write(at=round(status.st_mtime, 3), step=int(steps[-1]))

    def recoveries(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError):  # as when this machine is paused
            page = opener.open(f"http://{self.metrics}/metrics", timeout=1).read().decode()
            return int(re.search(r"^sluice_recoveries_total (\d+)", page, re.MULTILINE)[1])

    def watch_processes(self):
        while self.machine.launcher.poll() is None:
            time.sleep(SAMPLE_SECONDS)
            with contextlib.suppress(OSError, TypeError):  # they are ending
                if sum(role.startswith("rank") for role in self.roles.values()) < self.ranks:
                    self.roles = {
                        pid: role_of(pid, name) for pid, name in self.machine.processes().items()
                    }
                processes = {role: measure(pid) for pid, role in self.roles.items()}
                self.write(at=round(time.time(), 3), processes=processes)
            if self.machine.number == 0 and (count := self.recoveries()) is not None:
                self.write(at=round(time.time(), 3), recoveries=count)


def run(arguments):
    ranks = arguments.machines * arguments.ranks_each
    metrics = f"127.0.0.1:{arguments.port - 1}"
    job = Job(
        ranks=ranks,
        machines=arguments.machines,
        program="main_job",
        seconds=arguments.minutes * 60,
        pool=max(32 * KIB, ranks * POOL_FOR_EACH_RANK),
        options=("--metrics", metrics),
    )
    with Member(arguments, arguments.results) as own:
        start = own.agree_on_time()
        machine = own.start(drift.JOB_NAME, job, place=1, kind=MainJobMachine)
        faults = list(draw_faults(arguments.seed, job.machines, job.seconds))
        machine.write("plan", start=start, faults=len(faults), site=own.describe())
        watcher = Watcher(machine, arguments.ranks_each, metrics)
        later(0, make_faults, own, machine, start, faults)
        later(0, watcher.watch_processes)
        if own.number == 0:
            later(0, watcher.watch_steps)
        machine.finish(start + job.seconds + ENDING_SECONDS)
        print(f"exit code {machine.launcher.returncode}, after {len(machine.faults)} faults here")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("run", help="one machine's part; needs SLUICE_SECRET")
    command.set_defaults(action=run)
    member.add_arguments(command)
    command.add_argument("--minutes", type=float, default=120)
    command.add_argument("--ranks-each", type=int, default=4)

    command = commands.add_parser("check", help="judge all machines' folders, on one host")
    command.set_defaults(action=drift.check)
    command.add_argument("folder", type=Path, help="where they were gathered")
    command.add_argument("--build", type=Path, required=True, help="for the run without overflow")
    command.add_argument("--period", type=float, default=10, metavar="MINUTES")

    arguments = parser.parse_args()
    arguments.action(arguments)


if __name__ == "__main__":
    main()
