"""Runs one case on all of its contenders, taking turns."""

import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from cases import Case


@dataclass
class Series:
    """All that one contender did in one case."""

    name: str
    is_peer: bool
    command: str = ""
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

    def digests_agree(self):
        return len({run.get("digest") for each in self.series.values() for run in each.runs}) <= 1


class RunFailed(Exception):
    pass


def stop(process):
    """Gives the launcher a chance to take its ranks down with it."""
    for how in (signal.SIGTERM, signal.SIGKILL):
        if process.poll() is None:
            os.killpg(process.pid, how)
            try:
                process.wait(5)
            except subprocess.TimeoutExpired:
                pass


def run_once(launch, timeout):
    """Returns the program's figures, and Sluice's report if there is one."""
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        report = Path(folder) / "report.json"
        environment = os.environ | launch.environment | {"SLUICE_REPORT": str(report)}
        start = time.monotonic()
        process = subprocess.Popen(launch.arguments, env=environment, stdin=subprocess.DEVNULL,
                                   stdout=output, stderr=output, start_new_session=True)
        try:
            process.wait(timeout)
        except subprocess.TimeoutExpired:
            raise RunFailed(f"still running after {timeout:g} s") from None
        finally:
            stop(process)
        output.seek(0)
        lines = output.read().splitlines()
        answers = [line for line in lines if line.startswith('{"')]
        if process.returncode != 0 or not answers:
            raise RunFailed(f"exit status {process.returncode}: {' / '.join(lines[:3])}")
        figures = json.loads(answers[-1]) | {"wall_s": time.monotonic() - start}
        if report.exists():
            figures["report"] = json.loads(report.read_text())
        return figures


def choose_launch(case, launches, series, timeout):
    """Tries each setting once, and picks the best geometric mean over the rows with targets."""
    rows = [row for row in case.rows if row.target]
    if len(launches) == 1 or not rows:
        return launches[0]

    def speed(launch):
        attempt = {"command": str(launch)}
        series.settings_tried.append(attempt)
        try:
            figures = attempt["figures"] = run_once(launch, timeout)
        except RunFailed as failure:
            attempt["failure"] = str(failure)
            return 0
        return statistics.geometric_mean(
            figures[row.figure] ** (1 if row.higher_is_better else -1) for row in rows)

    return max(launches, key=speed)


def measure(case, contenders, repeats, timeout, try_settings):
    outcome = Outcome(case, {})
    chosen = {}
    for contender in contenders:
        series = Series(contender.name, contender.is_peer, skipped=contender.why_not(case))
        outcome.series[series.name] = series
        if series.skipped:
            print(f"{case.name}: {series.name} is skipped: {series.skipped}", flush=True)
            continue
        launches = contender.launches(case)[: None if try_settings else 1]
        chosen[series.name] = choose_launch(case, launches, series, timeout)
        series.command = str(chosen[series.name])

    for _ in range(repeats):
        for name, launch in chosen.items():
            series = outcome.series[name]
            try:
                series.runs.append(run_once(launch, timeout))
                said = ", ".join(f"{series.values(row)[-1]:.4g} {row.unit}" for row in case.rows)
            except RunFailed as failure:
                series.failures.append(str(failure))
                said = f"FAILED, {failure}"
            print(f"{case.name}: {name}: {said}", flush=True)
    return outcome
