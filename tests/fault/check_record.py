#!/usr/bin/env python3
"""Holds the records of one run against the promises listed in README.md.

Prints the run's figures as JSON, then each broken promise. Exits 1 if there is one.
"""

import argparse
import hashlib
import json
import math
import statistics
import sys
from collections import defaultdict, deque
from dataclasses import dataclass

from record import FIRST_RESULT_TAG, Call, Kind, as_double, read_records

ERROR_DEADLINE_S = 30
CLOCK_SLACK_S = 0.25  # between the clock that timed the fault and those of the ranks


@dataclass
class Fault:
    """`delay` must cost only time. `fatal` must end the job. So must `power-loss`, after which the
    victims' records may be missing or cut short. Victims are ranks that cannot be told."""
    kind: str = "none"
    at: float = 0
    victims: frozenset = frozenset()

    @property
    def is_fatal(self):
        return self.kind in ("fatal", "power-loss")

    def may_lack_events(self, rank):
        return self.kind == "power-loss" and rank in self.victims


def check_presence(records, fault):
    for rank in range(next(iter(records.values())).size):
        if rank not in records and not fault.may_lack_events(rank):
            yield f"no record: rank {rank}"


def check_channel(sent, received, sender_is_whole, must_be_empty):
    """One sender, receiver and communicator. A receive must get the earliest unreceived message
    that it admits."""
    waiting = deque(sent)
    for index, event in enumerate(received):
        message = (event.tag, event.value)
        due = next((candidate for candidate in waiting
                    if event.kind == Kind.RECEIVED_ANY_TAG or candidate[0] == event.tag), None)
        if message == due:
            waiting.remove(due)
        elif due is None and not sender_is_whole and message not in sent:
            continue  # only the reference run can vouch for this one
        elif message in waiting:
            comes_later = any((later.tag, later.value) == due for later in received[index:])
            return f"{'reordered' if comes_later else 'lost'}: receive {index} skipped a message"
        elif message in sent:
            return f"duplicated: receive {index} got a message again"
        else:
            return f"altered: receive {index} got what was never sent"
    if must_be_empty and waiting:
        return f"lost: {len(waiting)} messages never arrived"
    return None


def check_delivery(records, fault):
    sent, received = defaultdict(list), defaultdict(list)
    for rank, record in records.items():
        for event in record.of_kind(Kind.SENT):
            sent[rank, event.peer, event.tag >= FIRST_RESULT_TAG].append((event.tag, event.value))
        for event in record.of_kind(Kind.RECEIVED, Kind.RECEIVED_ANY_TAG):
            received[event.peer, rank, event.tag >= FIRST_RESULT_TAG].append(event)
    for channel in sorted(sent.keys() | received.keys()):
        sender, receiver, _ = channel
        if problem := check_channel(sent[channel], received[channel],
                                    not fault.may_lack_events(sender), not fault.is_fatal):
            yield f"{problem}, from rank {sender} to rank {receiver}"


def values(records, kind):
    """Each working rank's contributions or results, step by step."""
    found = {rank: [event.value for event in record.of_kind(kind)]
             for rank, record in records.items()}
    return {rank: steps for rank, steps in found.items() if steps}


def sums(records):
    return max(values(records, Kind.REDUCED).values(), key=len, default=[])


def check_reductions(records, fault):
    contributed, agreed = values(records, Kind.CONTRIBUTED), sums(records)
    for rank, results in values(records, Kind.REDUCED).items():
        if results != agreed[:len(results)]:
            yield f"wrong reduction: rank {rank} has other bits than its group"
        if not fault.is_fatal and len(results) != len(agreed):
            yield f"wrong reduction: rank {rank} missed a step"
    all_known = all(rank in records for rank in fault.victims)
    for step, bits in enumerate(agreed):
        absent = [rank for rank, steps in contributed.items() if len(steps) <= step]
        if not all(map(fault.may_lack_events, absent)):
            yield f"wrong reduction: step {step} was summed without ranks {absent}"
            return
        if all_known and not absent:
            exact = math.fsum(as_double(steps[step]) for steps in contributed.values())
            if not math.isclose(as_double(bits), exact, rel_tol=1e-11):
                yield f"wrong reduction: step {step} gave {as_double(bits)}, not {exact}"
                return


def check_against_reference(records, reference):
    ours, theirs = sums(records), sums(reference)
    if len(theirs) < len(ours):
        yield f"short reference: it has {len(theirs)} steps of {len(ours)}"
    elif ours != theirs[:len(ours)]:
        step = next(step for step, bits in enumerate(ours) if bits != theirs[step])
        yield f"wrong reduction: from step {step} on, the bits differ from the reference run's"


def check_outcome(record, fault):
    failures, successes = record.of_kind(Kind.FAILED), record.of_kind(Kind.SUCCEEDED)
    if not fault.is_fatal:
        if failures:
            yield f"false alarm: {Call(failures[0].tag).name} failed"
        elif not successes:
            yield f"unfinished: last seen in {Call(record.pending).name}"
        return
    if failures:
        delay = record.wall_time(failures[0]) - fault.at
        later = record.events[record.events.index(failures[0]):]
        if delay < -CLOCK_SLACK_S:
            yield f"false alarm: an error {-delay:.1f} s before the fault"
        if record.rank not in fault.victims and delay > ERROR_DEADLINE_S:
            yield f"late error: {delay:.1f} s after the fault"
        for event in later:
            if event.kind == Kind.SUCCEEDED:
                yield f"success after error: {Call(event.tag).name}"
            elif event.kind != Kind.FAILED:
                yield f"success after error: {Kind(event.kind).name}"
    elif successes:
        yield "false success: MPI_Finalize succeeded in a job that failed"
    if record.rank not in fault.victims and not failures:
        yield f"never told: last seen in {Call(record.pending).name}"
    elif record.rank not in fault.victims and failures[-1].tag != Call.FINALIZE:
        yield f"later call hangs: last seen in {Call(record.pending).name}"


def check(records, fault, reference=None):
    """Returns a line for each broken promise."""
    if not sums(records):
        return ["no record: not one step was completed"]
    problems = [*check_presence(records, fault), *check_delivery(records, fault),
                *check_reductions(records, fault)]
    if reference is not None:
        problems += check_against_reference(records, reference)
    for rank, record in sorted(records.items()):
        problems += [f"{problem}, on rank {rank}" for problem in check_outcome(record, fault)]
    return problems


def step_times(records, fault):
    """Median step times before and after the longest step, which is where a pause shows."""
    times = max(([event.time_ms for event in record.of_kind(Kind.REDUCED)]
                 for record in records.values()), key=len)
    steps = [after - before for before, after in zip(times, times[1:])]
    if not steps:
        return {}
    longest = steps.index(max(steps))
    figures = {"median": statistics.median(steps), "longest": steps[longest]}
    if fault.kind == "delay" and 0 < longest < len(steps) - 1:
        figures["median_before_longest"] = statistics.median(steps[:longest])
        figures["next_after_longest"] = steps[longest + 1:longest + 4]
        figures["median_after_longest"] = statistics.median(steps[longest + 1:])
    return figures


def figures(records, fault):
    result = {
        "ranks": len(records),
        "steps": len(sums(records)),
        "messages": sum(len(record.of_kind(Kind.RECEIVED, Kind.RECEIVED_ANY_TAG))
                        for record in records.values()),
        "digest": hashlib.sha256(repr(sums(records)).encode()).hexdigest()[:16],
        "step_ms": step_times(records, fault),
    }
    told = [(record, failures[0]) for rank, record in records.items()
            if rank not in fault.victims and (failures := record.of_kind(Kind.FAILED))]
    if told and fault.is_fatal:
        delays = [round(record.wall_time(event) - fault.at, 2) for record, event in told]
        result["seconds_to_error"] = {"fastest": min(delays), "slowest": max(delays)}
        result["failed_calls"] = sorted({Call(event.tag).name for _, event in told})
    return result


def parse_ranks(text):
    spans = [span.split("-") for span in text.split(",")]
    return frozenset(rank for span in spans for rank in range(int(span[0]), int(span[-1]) + 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog=Fault.__doc__)
    parser.add_argument("folders", nargs="+", help="searched for records, with their subfolders")
    parser.add_argument("--fault", choices=("none", "delay", "fatal", "power-loss"), default="none")
    parser.add_argument("--at", type=float, help="when the fault began, as from `date +%%s.%%N`")
    parser.add_argument("--victims", type=parse_ranks, default=frozenset(), metavar="8-15,20")
    parser.add_argument("--reference", metavar="FOLDER", help="records of a run without overflow")
    options = parser.parse_args()
    fault = Fault(options.fault, options.at, options.victims)
    if fault.is_fatal and fault.at is None:
        parser.error("a fatal fault needs --at")
    records = read_records(*options.folders)
    problems = check(records, fault, options.reference and read_records(options.reference))
    if records:
        print(json.dumps(figures(records, fault)))
    print("\n".join(problems) or "every promise was kept")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
