"""Runs one case on all of its contenders, taking turns."""

import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

from cases import Case
from libraries import cores_of


@dataclass
class Series:
    """All that one contender did in one case."""

    name: str
    is_peer: bool
    commands: list[str] = field(default_factory=list)
    skipped: str | None = None
    runs: list[dict] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    settings_tried: list[dict] = field(default_factory=list)

    def values(self, row):
        return [run[row.figure] for run in self.runs]

    def median(self, row):
        return statistics.median(self.values(row))

    def worst(self, row):
        return (min if row.higher_is_better else max)(self.values(row))


@dataclass
class Outcome:
    case: Case
    series: dict[str, Series]
    busy_cores_before: float = 0
    stolen_cores: float = 0  # on average, by the host of a virtual machine

    def digests_agree(self):
        # A run that is cut short by --seconds has another digest.
        answers = {((run.get("seed"), run.get("steps")), run.get("digest"))
                   for each in self.series.values() for run in each.runs}
        return len(answers) == len({seed for seed, _ in answers})


class RunFailed(Exception):
    pass


def busy_cores():
    """How many cores other programs are using just now."""
    def busy_seconds():
        user, nice, system = map(int, Path("/proc/stat").read_text().split()[1:4])
        return (user + nice + system) / os.sysconf("SC_CLK_TCK")

    before, interval = busy_seconds(), 0.2
    time.sleep(interval)
    return (busy_seconds() - before) / interval


def stolen_seconds():
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


@contextmanager
def busy_loops(case: Case) -> Iterator[None]:
    loops = [subprocess.Popen(["taskset", "-c", str(core), "setpriv", "--pdeathsig", "KILL",
                               "sh", "-c", "while :; do :; done"])
             for core in cores_of(case) if case.busy_host]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def stop(process):
    """Gives the launcher a chance to take its ranks down with it."""
    for how in (signal.SIGTERM, signal.SIGKILL):
        if process.poll() is None:
            os.killpg(process.pid, how)
            try:
                process.wait(5)
            except subprocess.TimeoutExpired:
                pass


def pause_relay(launcher: int, rank: int, seconds: float) -> None:
    """Stops that rank's agent."""
    family = [launcher]
    for process in family:
        for task in Path(f"/proc/{process}/task").iterdir():
            children = list(map(int, (task / "children").read_text().split()))
            family += children
            if any(f"PMI_RANK={rank}" in Path(f"/proc/{child}/environ").read_text().split("\0")
                   for child in children):
                os.kill(process, signal.SIGSTOP)
                try:
                    return time.sleep(seconds)
                finally:
                    os.kill(process, signal.SIGCONT)
    raise RunFailed("found no relay to pause")


def await_figures(process, launch, output, timeout):
    deadline = time.monotonic() + timeout
    pause = launch.pause
    while True:
        try:
            process.wait(0.2)
        except subprocess.TimeoutExpired:
            pass
        status = process.returncode
        lines = output.read_text(errors="replace").splitlines()
        if pause and sum(line.startswith("step ") for line in lines) >= 2:
            pause_relay(process.pid, *pause)
            pause = None
        answers = [line for line in lines if line.startswith('{"') and line.endswith("}")]
        if answers and (status == 0 or status is None and launch.may_hang_at_exit):
            return json.loads(answers[-1])
        if status is not None:
            raise RunFailed(f"exit status {status}: {' / '.join(lines[:3])}")
        if time.monotonic() > deadline:
            raise RunFailed(f"still running after {timeout:g} s")


def run_once(launch, timeout):
    """Returns the program's figures, with Sluice's report if there is one."""
    with tempfile.TemporaryDirectory() as folder:
        output, report = Path(folder) / "output", Path(folder) / "report.json"
        environment = os.environ | launch.environment | {"SLUICE_REPORT": str(report)}
        with output.open("w") as file:
            process = subprocess.Popen(launch.arguments, env=environment, stdin=subprocess.DEVNULL,
                                       stdout=file, stderr=file, start_new_session=True)
        try:
            figures = await_figures(process, launch, output, timeout)
        finally:
            stop(process)
        if report.exists():
            figures["report"] = json.loads(report.read_text())
        return figures


def best_launches(case, launches, series, timeout):
    """Tries each setting once. Returns those that won a row, each with the rows that it won."""
    if len(launches) == 1 or not any(row.target for row in case.rows):
        return [(launches[0], case.rows)]
    tried = []
    for launch in launches:
        attempt = {"command": str(launch)}
        series.settings_tried.append(attempt)
        try:
            attempt["figures"] = run_once(launch, timeout)
            tried.append((launch, attempt["figures"]))
        except RunFailed as failure:
            attempt["failure"] = str(failure)
    if not tried:
        return [(launches[0], case.rows)]

    def winner(row):
        best = max if row.higher_is_better else min
        return best(tried, key=lambda attempt: attempt[1][row.figure])[0]

    wins = [(launch, [row for row in case.rows if winner(row) is launch]) for launch in launches]
    return [(launch, rows) for launch, rows in wins if rows]


def take_turn(launches, seed, timeout):
    """One run's figures, each from the setting that is best for it."""
    merged = {"seed": seed}
    for launch, rows in launches:
        if seed:
            launch = replace(launch, arguments=[*launch.arguments, "--seed", str(seed)])
        figures = run_once(launch, timeout)
        if figures.get("steps") == merged.get("steps") and (
                figures.get("digest") != merged.get("digest", figures.get("digest"))):
            raise RunFailed("two settings gave different digests")
        merged = figures | merged | {row.figure: figures[row.figure] for row in rows}
    return merged


def measure(case, contenders, repeats, timeout, try_settings):
    outcome = Outcome(case, {}, busy_cores())
    began, stolen_before = time.monotonic(), stolen_seconds()
    with busy_loops(case):
        take_turns(outcome, contenders, repeats, timeout, try_settings)
    outcome.stolen_cores = (stolen_seconds() - stolen_before) / (time.monotonic() - began)
    return outcome


def take_turns(outcome: Outcome, contenders: list, repeats: int, timeout: float,
               try_settings: bool) -> None:
    case, chosen = outcome.case, {}
    for contender in contenders:
        series = Series(contender.name, contender.is_peer, skipped=contender.why_not(case))
        outcome.series[series.name] = series
        if series.skipped:
            print(f"{case.name}: {series.name} is skipped: {series.skipped}", flush=True)
            continue
        launches = contender.launches(case)[: None if try_settings else 1]
        chosen[series.name] = best_launches(case, launches, series, timeout)
        series.commands = [str(launch) for launch, _ in chosen[series.name]]

    for _ in range(repeats):
        seed = random.randrange(1, 2**32) if case.command.startswith("main_job") else None
        for name, launches in chosen.items():
            series = outcome.series[name]
            try:
                series.runs.append(take_turn(launches, seed, timeout))
                said = ", ".join(f"{series.values(row)[-1]:.4g} {row.unit}" for row in case.rows)
            except RunFailed as failure:
                series.failures.append(str(failure))
                said = f"FAILED, {failure}"
            print(f"{case.name}: {name}: {said}", flush=True)
