"""Reads the series' raw results, and works out the figures that no single record has."""

import json
import math
import re
from dataclasses import dataclass

INCASTS = ("incast-prefilled", "incast-empty", "incast-at-root", "overflow")


def is_of_size(record, machines):
    """A cluster that has lost one machine still counts as of its size."""
    return machines - record["machines"] in (0, 1)


class Results:
    def __init__(self, paths):
        self.records = [json.loads(line) for path in paths
                        for line in path.read_text().splitlines() if line.strip()]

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
        """Exact, since no case has more recoveries than the 1,024 that a report lists."""
        reports = [record["report"] for record in records]
        times = sorted(each["total_ms"] for report in reports for each in report["latest_recoveries"])

        def percentile(fraction):
            return times[math.ceil(fraction * len(times)) - 1] if times else None

        return Recoveries(sum(report["recoveries"] for report in reports), percentile(0.5),
                          percentile(0.99),
                          max(report["recovery_ms"]["max"] for report in reports) if times else None,
                          sum(report["recoveries_over_100ms"] for report in reports))


def is_excused(recovery):
    """By P3: one machine or link is shown to have stalled for at least the excess over 100 ms."""
    return bool(recovery["stall"]) and recovery["stall"]["ms"] >= recovery["total_ms"] - 100


def resent_percent(record):
    report = record["report"]
    return 100 * report["bytes_resent"] / max(report["bytes_delivered"], 1)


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
