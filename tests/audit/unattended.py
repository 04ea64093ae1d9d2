"""Plays this machine's part in the passes of `timetable`, and judges what is special to them."""

import dataclasses
import itertools
import json
import lzma
import shutil
import tempfile
import time
from pathlib import Path

import timetable
from member import Member, later
from summary import summarize_machine
from verdict import GRACE_SECONDS, TOLD_WITHIN_SECONDS

LEAD_SECONDS = 1  # from the agreed time to the first round
PACKING_SECONDS = 5
SLACK_SECONDS = 1


def wait_for(threads, deadline):
    for thread in threads:
        thread.join(max(0, deadline - time.time()))


class Part:
    """This machine's part in one job."""

    def __init__(self, member, name, entry, place):
        self.member, self.name, self.entry, self.place = member, name, entry, place
        self.machine = member.start(name, entry.job, place)
        self.restarts = []

    def restart(self):
        job = dataclasses.replace(self.entry.job, options=("--join-timeout", 4))
        self.restarts.append(self.member.start(self.name, job, self.place, stranger=True))

    def steps(self):
        records = self.machine.records().values()
        return max((path.read_bytes().count(b"\nstep ") for path in records), default=0)

    def play(self, began, deadline):
        strikes = [later(began + at, action, self) for at, action in self.entry.strikes.items()]
        wait_for(strikes, deadline)
        for machine in (self.machine, *self.restarts):
            machine.finish(deadline)

    def pack(self, results):
        extra = {"figures": self.entry.figures, "site": self.member.describe()}
        summaries = [
            summarize_machine(each.folder) | extra for each in (self.machine, *self.restarts)
        ]
        packed = lzma.compress(json.dumps({self.name: summaries}).encode(), preset=3)
        (results / f"{self.name}.{self.member.number}.json.xz").write_bytes(packed)
        if self.member.number == 0:
            code = summaries[0]["ending"]["code"]
            print(f"{self.name}: {self.steps()} steps, exit code {code}", flush=True)


def disturb_network(member, fault, parts):
    at = time.time()
    if noted := fault(member):
        for part in parts:
            part.machine.note(at=at, **noted)


class Schedule:
    """Rounds begin by the clock, so one that fails or hangs does not hold up the next."""

    def __init__(self, member, results, end):
        self.member, self.results, self.end = member, results, end
        self.places, self.rounds = itertools.count(1), []

    def add_pass(self, seed, start):
        for round in timetable.draw_pass(seed, self.member.machines):
            jobs = [(f"{each.name}-{seed}", each, next(self.places)) for each in round.entries]
            began = start + round.begins
            self.rounds.append(later(began, self.play_round, round, began, jobs))

    def play_round(self, round, began, jobs):
        promised = began + round.last_event + TOLD_WITHIN_SECONDS + GRACE_SECONDS
        deadline = min(promised, self.end - PACKING_SECONDS)
        parts = [Part(self.member, *job) for job in jobs]
        threads = [later(0, part.play, began, deadline) for part in parts]
        for at, fault in round.network_faults.items():
            threads.append(later(began + at, disturb_network, self.member, fault, parts))
        wait_for(threads, deadline + PACKING_SECONDS / 2)
        for part in parts:
            part.pack(self.results)


def play(arguments):
    arguments.results.mkdir(parents=True, exist_ok=True)
    records = arguments.keep_records or Path(tempfile.mkdtemp(prefix="sluice-audit-"))
    with Member(arguments, records) as member:
        seconds = arguments.within or (arguments.passes + 1) * timetable.PASS_SECONDS
        schedule = Schedule(member, arguments.results, member.launched + seconds)
        start = member.agree_on_time() + LEAD_SECONDS
        for number in range(arguments.passes):
            schedule.add_pass(arguments.seed + number, start + number * timetable.PASS_SECONDS)
        wait_for(schedule.rounds, schedule.end)
    size = sum(path.stat().st_size for path in arguments.results.glob("*.json.xz"))
    print(
        f"agreed after {start - LEAD_SECONDS - member.launched:.1f} s, done after "
        f"{time.time() - member.launched:.0f} s, {size >> 10} KiB, faults by {member.network.name}"
    )
    if not arguments.keep_records:
        shutil.rmtree(records)


def stood_still(record, fault):
    """Some step took nearly all of the fault's time."""
    begin, end = fault["at"] + SLACK_SECONDS, fault["at"] + fault["seconds"] - SLACK_SECONDS
    return any(start <= begin and end <= stop for start, stop in record["long_steps"])


def judge(verdict):
    """A job proves nothing unless it took the paths in question, and its faults had an effect."""
    for name in verdict.machines[0].get("figures", ()):
        verdict.expect("paths", verdict.figures[name], f"the report has nothing for '{name}'")
    for fault in verdict.faults:
        if fault["kind"] == "cut" and verdict.fatal_at is None and "is_made" in fault:
            holds = fault["is_made"] and stood_still(verdict.records[0], fault)
            verdict.expect("paths", holds, f"{fault} had no effect")
        if fault["kind"] == "reset" and "recoveries" in verdict.report:
            verdict.expect("paths", verdict.report["reconnects"], f"{fault} had no effect")
