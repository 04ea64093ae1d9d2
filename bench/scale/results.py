"""Reads the series' raw results, and works out the figures that no single record has."""

import json
import math
import re
import statistics
from dataclasses import dataclass

INCASTS = ("incast", "incast-prefilled", "incast-empty", "incast-at-root", "overflow")


def is_of_size(record, machines):
    """A cluster that has lost one machine still counts as of its size."""
    return machines - record["machines"] in (0, 1)


class Results:
    def __init__(self, paths):
        self.under_any_rule = [json.loads(line) for path in paths
                               for line in path.read_text().splitlines() if line.strip()]
        # Other rules and older builds are only compared with. They count toward no target.
        self.records = [record for record in self.under_any_rule
                        if record.get("rule", "default") == "default"]

    def all(self, kind, machines=None):
        return [record for record in self.records
                if record["kind"] == kind and machines in (None, record["machines"])]

    def sizes(self, *kinds):
        return sorted({record["machines"] for record in self.records if record["kind"] in kinds})

    def latest(self, kind, machines=None):
        """The last good run at that size, or else at the largest at which it was tried."""
        machines = machines or max(self.sizes(kind), default=None)
        good = [record for record in self.all(kind, machines) if record["ok"]]
        return good[-1] if good else None

    def incasts(self, machines=None):
        """Every run at that size, or the largest, also those that failed."""
        machines = machines or max(self.sizes(*INCASTS), default=0)
        return [record for kind in INCASTS for record in self.all(kind)
                if is_of_size(record, machines) and (record["report"] or {}).get("recoveries")]

    def curve(self):
        """For each size: its incasts, and the default main job if that was run."""
        return [(machines, floods, self.latest("plain", machines))
                for machines in self.sizes("overflow") if (floods := self.incasts(machines))]

    def with_reports(self):
        return [record for record in self.records if "recoveries" in (record.get("report") or {})]

    def netfloor(self, machines):
        """What a run that was cut short did print counts too."""
        lines = [line for record in self.all("netfloor", machines) for line in record["lines"]]
        return Floor(lines)


def pooled(records):
    """The turns of each case that compares rules, by kind, number of machines and rule."""
    groups = {}
    for record in records:
        if record.get("rule") and "recoveries" in (record["report"] or {}):
            groups.setdefault((record["kind"], record["machines"], record["rule"]), []).append(record)
    return groups


def listed_recoveries(records):
    """All of them, since no case has more recoveries than the 1,024 that a report lists."""
    return [each for record in records for each in record["report"]["latest_recoveries"]]


def phase_medians(records):
    listed = listed_recoveries(records) or [{}]
    return " + ".join(f"{statistics.median(each.get(phase, 0) for each in listed):.0f}"
                      for phase in ("alert_ms", "drain_ms", "resume_ms"))


def percentile(ordered, fraction):
    return ordered[math.ceil(fraction * len(ordered)) - 1] if ordered else None


class Floor:
    WAVES = re.compile(r"two waves, idle, (.*): p50 (\S+) p99 (\S+) max (\S+) ms, (\d+ of \d+)")
    BURST = re.compile(r"(unasked|relayed), each sends +256 KiB: .*?\((\d+) MB/s\)")

    def __init__(self, lines):
        self.waves = [match.groups() for match in map(self.WAVES.match, lines) if match]
        self.rates = {match[1]: int(match[2]) for match in map(self.BURST.match, lines) if match}
        self.best_rate = max(self.rates.values(), default=None)


@dataclass
class Recoveries:
    count: int
    p50: float | None
    p99: float | None
    longest: float | None
    over_budget: int

    @staticmethod
    def of(records):
        reports = [record["report"] for record in records]
        times = sorted(each["total_ms"] for each in listed_recoveries(records))
        return Recoveries(sum(report["recoveries"] for report in reports), percentile(times, 0.5),
                          percentile(times, 0.99),
                          max(report["recovery_ms"]["max"] for report in reports) if times else None,
                          sum(report["recoveries_over_100ms"] for report in reports))

    @staticmethod
    def strict(records):
        """The times that leave no machine out. An older build reports no others."""
        times = sorted(each.get("strict_ms", each["total_ms"]) for each in listed_recoveries(records))
        return Recoveries(len(times), *(percentile(times, fraction) for fraction in (0.5, 0.99, 1)),
                          sum(time > 100 for time in times))


class Stopwatch:
    """The rounds of some runs of the stopwatch, taken together."""

    def __init__(self, records):
        runs = [record["stopwatch"] for record in records]
        self.rounds = [each for run in runs for each in run["rounds"]]
        self.shares = [each["common_instant_share"] for each in self.rounds]
        self.excused = sum(len(each["excused"]) for each in self.rounds)
        self.wrong = sum(each["is_wrong"] for each in self.rounds)
        self.doubtful = sum(bool(each["verdict"]) for each in self.rounds) - self.wrong
        self.freezes_per_machine_minute = statistics.fmean(
            [run["freezes_per_machine_minute"] for run in runs], [run["seconds"] for run in runs])

    def median(self, which, figure):
        return float(statistics.median(each[which][figure] for each in self.rounds))

    def most(self, which, figure):
        return float(max(each[which][figure] for each in self.rounds))


def is_excused(recovery):
    """By P3: one machine or link is shown to have stalled for at least the excess over 100 ms."""
    stall = recovery["stall"]
    names_one = bool(stall) and stall.get("kind") != "alert"
    return names_one and stall["ms"] >= recovery["total_ms"] - 100


def resent_percent(*records):
    resent, delivered = (sum(record["report"][name] for record in records)
                         for name in ("bytes_resent", "bytes_delivered"))
    return 100 * resent / max(delivered, 1)


def quiesced_percent(record):
    """Recoveries of the warm-up step count, but its time does not: a little too high."""
    return 100 * record["report"]["quiesced_ms"] / (1e3 * record["job"]["seconds"])


def agent_mebibytes(records):
    return mebibytes(max(record["report"]["agent_peak_rss_bytes"] for record in records))


def socket_mebibytes(records):
    return mebibytes(max(record["socket_peak_bytes"] for record in records))


def most_links(records):
    return max(record["report"]["links_peak"] for record in records)


def mebibytes(count):
    return count / 2**20
