"""Holds Sluice's figures against its rivals' and against the targets."""

from dataclasses import dataclass

from cases import Row
from measure import Outcome


@dataclass
class Score:
    outcome: Outcome
    row: Row

    @property
    def title(self):
        return f"{self.row.title}, {self.outcome.case.shape}"

    @property
    def ours(self):
        series = self.outcome.series.get("sluice")
        return series if series and series.runs else None

    @property
    def rival(self):
        """The better peer, or the variant of Sluice that the case is measured against."""
        against = self.outcome.case.against
        rivals = [series for series in self.outcome.series.values()
                  if series.runs and (series.is_peer or against and series.name == against.name)]
        best = max if self.row.higher_is_better else min
        return best(rivals, key=lambda series: series.median(self.row), default=None)

    def speed_ratio(self, value):
        """Above 1 is faster than the rival's median, whatever the unit."""
        ratio = value / self.rival.median(self.row)
        return ratio if self.row.higher_is_better else 1 / ratio

    @property
    def ratio(self):
        if not self.ours or not self.rival or self.row.limit:
            return None
        return self.speed_ratio(self.ours.median(self.row))

    @property
    def met(self):
        """None if there is no target, or nothing to hold against it."""
        if self.ours and problems(self.outcome):
            return False
        if self.ours and self.row.limit:
            return self.ours.median(self.row) < self.row.limit
        if self.ratio and self.row.target:
            return self.ratio >= self.row.target
        return None


def scores(outcomes):
    return [Score(outcome, row) for outcome in outcomes for row in outcome.case.rows]


def recoveries(series):
    return [run["report"]["recoveries"] for run in series.runs if "report" in run]


def problems(outcome):
    """What makes the case's figures for Sluice invalid."""
    case = outcome.case
    found = [] if outcome.digests_agree() else ["the digests differ"]
    for series in outcome.series.values():
        if not series.is_peer:
            found += [f"{series.name} failed: {failure}" for failure in series.failures]
    if "sluice" in outcome.series:
        found += [f"a run had {count} recoveries, and needs {case.least_recoveries} to count"
                  for count in recoveries(outcome.series["sluice"])
                  if count < case.least_recoveries]
        found += [f"{count} messages fell back from libfabric to TCP"
                  for run in outcome.series["sluice"].runs
                  if case.provider and (count := run["report"]["libfabric_fallbacks"])]
    return found
