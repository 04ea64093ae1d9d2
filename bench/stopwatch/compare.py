#!/usr/bin/env python3
"""Holds the stopwatch's figures against Sluice's --report of the same run, recovery by recovery.

Exits with 1 if the report is ever below what the stopwatch has proved.
"""

import argparse
import bisect
import json
import sys
from dataclasses import dataclass
from pathlib import Path

FAR_MS = 100  # a recovery that began further than this from a stop is not that stop's
BELOW, UNREPORTED, DOUBTFUL = "BELOW", "NOT REPORTED", "excused, but no freeze was seen"


@dataclass
class Pairing:
    """One round of the stopwatch, and the report's recoveries that began in it."""

    seen: dict
    recoveries: list

    def reported(self, field):
        """Should a round have had several recoveries, its stops lie between the first and the last."""
        began = min((each["began_ms"] for each in self.recoveries), default=0)
        return max((each["began_ms"] - began + each.get(field, each["total_ms"])
                    for each in self.recoveries), default=0)

    @property
    def total_ms(self):
        return self.reported("total_ms")

    @property
    def strict_ms(self):
        return self.reported("strict_ms")

    @property
    def verdict(self):
        """Empty if all is well."""
        seen = self.seen
        if not self.recoveries:
            return UNREPORTED if seen["machines_proven_stopped"] else ""
        excuses = any(each.get("machines_excused") for each in self.recoveries)
        if self.strict_ms < seen["strict"]["at_least_ms"]:
            return BELOW
        if self.total_ms < (seen["collector_at_least_ms"] if excuses else seen["strict"]["at_least_ms"]):
            return BELOW
        return DOUBTFUL if self.total_ms < seen["running"]["at_least_ms"] else ""

    @property
    def is_wrong(self):
        return self.verdict in (BELOW, UNREPORTED)


def clock_offset(stops, began):
    """The report counts from the job's start, and the stopwatch from some time after MPI_Init.

    Of the offsets that pair an early stop with an early recovery, this is the one that fits best.
    """
    def misfit(offset):
        return sum(min(FAR_MS, *(abs(each - offset - stop) for each in began)) for stop in stops)

    return min((each - stop for stop in stops[:4] for each in began[:12]), key=misfit, default=0)


def pair_up(figures, report):
    rounds, recoveries = figures["rounds"], report["latest_recoveries"]
    if len(recoveries) < report["recoveries"]:
        raise ValueError("the report does not list all of its recoveries; use fewer --rounds")
    stops = [each["stopped_by_ms"] or each["first_send_ms"] for each in rounds]
    offset = clock_offset(stops, sorted(each["began_ms"] for each in recoveries))
    # The offset is only good to some milliseconds, and a rejection may follow the first send at once.
    starts = [each["first_send_ms"] + offset - FAR_MS / 2 for each in rounds]
    pairings = [Pairing(each, []) for each in rounds]
    for recovery in recoveries:
        index = bisect.bisect(starts, recovery["began_ms"]) - 1
        if index >= 0:  # or else it was the prefill's
            pairings[index].recoveries.append(recovery)
    return pairings


def print_table(pairings):
    def columns(reported, seen):
        return (f"{reported:8.1f} {seen['at_least_ms']:8.1f} {seen['longest_gap_ms']:8.1f} "
                f"{seen['end_to_end_ms']:8.1f} +-{seen['error_ms']:4.1f}")

    heads = "  report at least  longest  end to end   "
    print(f"{'':16} | {'running machines, ms':^42} | {'strict, ms':^42} | at one  excused")
    print(f"round recoveries | {heads}  | {heads}  | instant")
    for number, pairing in enumerate(pairings, 1):
        seen = pairing.seen
        print(f"{number:5} {len(pairing.recoveries):10} | {columns(pairing.total_ms, seen['running'])} | "
              f"{columns(pairing.strict_ms, seen['strict'])} | {seen['common_instant_share']:6.1%}  "
              f"{','.join(map(str, seen['excused'])) or '-'}  {pairing.verdict}".rstrip())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="what the stopwatch printed")
    parser.add_argument("report", type=Path, help="the file of sluice run --report")
    options = parser.parse_args()
    lines = [line for line in options.output.read_text().splitlines() if line.startswith('{"ranks"')]
    if not lines:
        parser.error(f"{options.output} has no figures")
    try:
        pairings = pair_up(json.loads(lines[-1]), json.loads(options.report.read_text()))
    except ValueError as error:
        parser.error(str(error))
    print_table(pairings)
    wrong = sum(pairing.is_wrong for pairing in pairings)
    print(f"the report is below the stopwatch in {wrong} of {len(pairings)} rounds")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
