"""The checker of the endurance run: the answer must be right, the faults must have been made, and
step time, memory and descriptors must be at the end what they were near the start."""

import collections
import copy
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from summary import read_json, whole_lines

JOB_NAME = "endurance"
FEWEST_PERIODS = 3
FAULTS_UNDER_SECONDS = 9
SETTLING_SECONDS = 2  # after a fault, until steps count as calm again
REST_MS = 25  # before each step, so that its overflow is a new one and gets its own recovery
SLOWER_AT_MOST = 1.2
# Growth in KiB. An agent's store of spare buffers fills slowly, up to the bound in docs/links.md.
AGENT_GROWTH, RANK_GROWTH = 4096, 1024
BYTES_FOR_A_STEP = 16  # the program's rank 0 keeps each step's time, in a vector that doubles
RINGS_OF_A_RANK = 4300  # KiB, from docs/memory.md
PRIVATE, SHARED, DESCRIPTORS = range(3)


def read_machine(folder):
    return {
        **read_json(folder / "launch.json"),
        "plan": read_json(folder / "plan.json"),
        "ending": read_json(folder / "ending.json") or {},
        "faults": read_json(folder / "faults.json") or [],
        "report": read_json(folder / "report.json") or {},
        "samples": list(map(json.loads, whole_lines(folder / "samples.jsonl"))),
        "figures": figures_in(whole_lines(folder / "output")),
        "noise": [line for line in whole_lines(folder / "output") if line.startswith("sluice")],
    }


def figures_in(lines):
    return next((json.loads(line) for line in lines if line.startswith('{"ranks"')), {})


def digest_without_overflow(build, ranks, steps):
    """The digest depends on neither the placement, the lateness nor the computing."""
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder) / "report.json"
        command = [build / "bin/sluice", "run", "-n", ranks, "--report", report]
        command += [build / "bench/main_job", "--steps", steps, "--compute", 0, "--late-every", 0]
        output = subprocess.check_output(list(map(str, command)), text=True)
        if read_json(report)["messages_rejected"]:
            sys.exit("the run for comparison overflowed")
    return figures_in(output.splitlines())["digest"]


class Run:
    """Periods are counted from the agreed start. A last one that is not whole is left out."""

    def __init__(self, machines, period_seconds):
        self.machines, self.first = machines, machines[0]
        self.job, self.start = self.first["job"], self.first["plan"]["start"]
        self.period_seconds = period_seconds
        self.periods = range(int(self.job["seconds"] // period_seconds))
        faults = (fault for machine in machines for fault in machine["faults"])
        self.faults = sorted(faults, key=lambda fault: fault["at"])
        self.step_ms = self.calm_step_times()
        self.usage = collections.defaultdict(lambda: collections.defaultdict(list))
        for machine in machines:
            for sample in machine["samples"]:
                for role, usage in sample.get("processes", {}).items():
                    self.usage[machine["id"], role][self.period_of(sample)].append(usage)

    def period_of(self, event):
        return int((event["at"] - self.start) // self.period_seconds)

    def pairs_with(self, name):
        return itertools.pairwise(each for each in self.first["samples"] if name in each)

    def gain(self, name, period):
        pairs = self.pairs_with(name)
        return sum(new[name] - old[name] for old, new in pairs if self.period_of(new) == period)

    def calm_step_times(self):
        """For each period, the mean step in each second that no fault touched, less the rest."""
        times = collections.defaultdict(list)
        for old, new in self.pairs_with("step"):
            if not any(
                fault["at"] < new["at"]
                and old["at"] < fault["at"] + fault["seconds"] + SETTLING_SECONDS
                for fault in self.faults
            ):
                mean = (new["at"] - old["at"]) / (new["step"] - old["step"])
                times[self.period_of(new)].append(1000 * mean - REST_MS)
        return times

    def stalls(self, fault):
        """Whether the steps stood still for most of a fault."""
        middle = fault["at"] + fault["seconds"] / 2
        return any(
            old["at"] < middle < new["at"] and new["at"] - old["at"] > fault["seconds"] - 1
            for old, new in self.pairs_with("step")
        )

    def least(self, process, period, measure):
        """The least leaves out what was only on its way."""
        return min((usage[measure] for usage in self.usage[process][period]), default=0)

    def largest(self, kind, period, measure):
        processes = [each for each in self.usage if each[1].split()[0] == kind]
        return max((self.least(each, period, measure) for each in processes), default=0)

    def table(self):
        rows = [
            "| Minutes | Steps | Recoveries | Faults | Calm step, ms | Agent, KiB | Rank, KiB "
            "| Shared, KiB | Agent's descriptors | Rank's descriptors |",
            "|---" * 10 + "|",
        ]
        minutes = self.period_seconds / 60
        for period in self.periods:
            counts = (
                self.gain("step", period),
                self.gain("recoveries", period),
                sum(self.period_of(fault) == period for fault in self.faults),
                round(statistics.median(self.step_ms[period] or [0]), 1),
                self.largest("sluice", period, PRIVATE),
                self.largest("rank", period, PRIVATE),
                self.largest("sluice", period, SHARED),
                self.largest("sluice", period, DESCRIPTORS),
                self.largest("rank", period, DESCRIPTORS),
            )
            cells = " | ".join(f"{count:,}" for count in counts)
            rows.append(f"| {period * minutes:g} to {(period + 1) * minutes:g} | {cells} |")
        return "\n".join(rows)

    # ---- Each of these yields a kind and a text for each complaint.

    def check_answer(self, digest):
        if [each["id"] for each in self.machines] != list(range(self.job["machines"])):
            yield "ending", "a machine left no record"
        for machine in self.machines:
            ending = machine["ending"]
            if ending.get("code") != 0 or ending["left_behind"] or machine["noise"]:
                yield "ending", f"machine {machine['id']}: {ending}, {machine['noise'][:2]}"
        figures = self.first["figures"]
        if figures.get("seconds", 0) < self.job["seconds"] - 1:
            yield "ending", "the job did not last"
        if figures and figures["digest"] != digest:
            yield "digest", f"it is {figures['digest']}, and without overflow {digest}"

    def check_load(self):
        for period in self.periods:
            if self.gain("recoveries", period) < max(1, self.gain("step", period) / 4):
                yield "overflow", f"period {period} had a recovery in under a quarter of its steps"
        if len(self.faults) < 0.9 * self.first["plan"]["faults"]:
            yield "faults", f"only {len(self.faults)} of {self.first['plan']['faults']} were made"
        for fault, following in itertools.pairwise(self.faults):
            if fault["at"] + fault["seconds"] > following["at"]:
                yield "faults", f"{fault} overlaps the next"
        for fault in self.faults:
            if fault["seconds"] >= FAULTS_UNDER_SECONDS:
                yield "faults", f"{fault} was too long"
            if fault["seconds"] > 3 and not self.stalls(fault):
                yield "faults", f"{fault} had no effect"

    def check_step_time(self):
        third = len(self.periods) // 3
        early, late = (
            [each for period in periods for each in self.step_ms[period]]
            for periods in (self.periods[:third], self.periods[-third:])
        )
        if not early or not late:
            yield "step time", "there are no calm steps to compare"
        elif (ratio := statistics.median(late) / statistics.median(early)) > SLOWER_AT_MOST:
            yield "step time", f"steps took {ratio:.2f} times as long in the last third as in the first"

    def check_processes(self):
        """The first period is for warming up."""
        job, early, last = self.job, self.periods[1], self.periods[-1]
        if sum(role.startswith("rank") for _, role in self.usage) != job["ranks"]:
            yield "samples", "not every rank was watched"
        # Shared pages are touched only when a backlog first needs them, so they get their bound.
        of_rank = RINGS_OF_A_RANK + (job["pool"] + job["send_limit"]) // 1024
        most_shared = job["ranks"] // job["machines"] * of_rank
        for process, usage in self.usage.items():
            who = "{1} on machine {0}".format(*process)
            if not all(usage[period] for period in self.periods):
                yield "samples", f"{who} was not watched in every period"
                continue
            allowed = AGENT_GROWTH if process[1] == "sluice" else RANK_GROWTH
            if process[1] == "rank 0":
                allowed += self.first["figures"].get("steps", 0) * BYTES_FOR_A_STEP // 1024
            growth = self.least(process, last, PRIVATE) - self.least(process, early, PRIVATE)
            if growth > allowed:
                yield "memory", f"{who} grew by {growth} KiB"
            if self.least(process, last, SHARED) > most_shared:
                yield "memory", f"{who} has more shared memory than the {most_shared} KiB documented"
            usual = statistics.median_low(each[DESCRIPTORS] for each in usage[early])
            if (now := self.least(process, last, DESCRIPTORS)) > usual:
                yield "descriptors", f"{who} had {usual}, and in the end never under {now}"

    def complaints(self, digest):
        return [
            *self.check_answer(digest),
            *self.check_load(),
            *self.check_step_time(),
            *self.check_processes(),
        ]


# ---- Each of these spoils true records, which must then be rejected for the right reason.


def creeping(machine, name):
    """Yields the samples with that name, and how far into the run each was taken, from 0 to 1."""
    for sample in machine["samples"]:
        if name in sample:
            yield sample, (sample["at"] - machine["plan"]["start"]) / machine["job"]["seconds"]


def slow_down(machines):
    """In the end a step takes four times as long as it did."""
    before = forged = 0
    for sample, share in creeping(machines[0], "step"):
        forged += (sample["step"] - before) / (1 + 3 * share)
        before, sample["step"] = sample["step"], forged


def leak(role, measure, amount):
    def forge(machines):
        for sample, share in creeping(machines[-1], "processes"):
            found = max(each for each in sample["processes"] if each.split()[0] == role)
            sample["processes"][found][measure] += int(amount * share)

    return forge


def end_overflow(machines):
    for sample, share in creeping(machines[0], "recoveries"):
        sample["recoveries"] *= share < 0.5


FORGERIES = (
    ("digest", lambda machines: machines[0]["figures"].update(digest="0" * 16)),
    ("step time", slow_down),
    ("memory", leak("sluice", PRIVATE, 4 * AGENT_GROWTH)),
    ("memory", leak("rank", PRIVATE, 4 * RANK_GROWTH)),
    ("memory", leak("rank", SHARED, 1 << 20)),
    ("descriptors", leak("sluice", DESCRIPTORS, 12)),
    ("descriptors", leak("rank", DESCRIPTORS, 12)),
    ("overflow", end_overflow),
    ("faults", lambda machines: [each["faults"].clear() for each in machines]),
    ("ending", lambda machines: machines[-1]["ending"].update(code=1)),
    ("ending", lambda machines: machines.pop()),
    ("samples", lambda machines: machines[-1]["samples"].clear()),
)


def forgeries_accepted(machines, period_seconds, digest):
    for number, (kind, forge) in enumerate(FORGERIES):
        forged = copy.deepcopy(machines)
        forge(forged)
        if kind not in dict(Run(forged, period_seconds).complaints(digest)):
            yield "checker", f"it accepted forgery {number}, of the {kind}"


def check(arguments):
    folders = [each.parent for each in arguments.folder.rglob(f"{JOB_NAME}/*/plan.json")]
    machines = sorted(map(read_machine, folders), key=lambda each: each["id"])
    if not machines or machines[0]["id"] != 0:
        sys.exit("there is no record of machine 0")
    run = Run(machines, arguments.period * 60)
    if len(run.periods) < FEWEST_PERIODS:
        sys.exit(f"the run must have {FEWEST_PERIODS} periods, so give a shorter --period")
    figures, report = run.first["figures"], run.first["report"]
    print(f"{run.job['ranks']} ranks on {len(machines)} machines, {run.first['plan']['site']}")
    print(f"\n{run.table()}\n", flush=True)
    digest = figures and digest_without_overflow(
        arguments.build, figures["ranks"], figures["steps"]
    )
    complaints = run.complaints(digest)
    complaints = complaints or list(forgeries_accepted(machines, run.period_seconds, digest))
    for kind, text in complaints:
        print(f"FAILED {kind}: {text}")
    if complaints:
        sys.exit(1)
    print(
        f"kept: {figures['steps']:,} steps, {report['bytes_delivered'] >> 20:,} MiB, "
        f"{report['recoveries']:,} recoveries, {report['machines_fenced']:,} machines fenced and "
        f"{len(run.faults)} faults. The digest {digest} is that of a run without overflow. Nothing "
        f"drifted, and all {len(FORGERIES)} doctored records were rejected."
    )
