"""The checker's first half: reads what one machine recorded, judges what a rank's record shows by
itself, and boils the rest down to a few bytes a step, which `verdict` holds against the others'."""

import collections
import functools
import json
import math
import operator
import struct
import zlib
from pathlib import Path

ANY = -1
UNNUMBERED = -1
PERIOD = 4
STEPS_IN_DETAIL = 2  # a step ends in an allreduce, so no rank is more than one ahead of another
MOST_COMPLAINTS = 5
LONG_STEP_SECONDS = 1

Arrival = collections.namedtuple(
    "Arrival", "lane posted wanted_source wanted_tag source tag number"
)


def operand(rank, step, index):
    mixed = (rank * 7919 + step * 104729 + index * 1299709 + 1) % 1000003
    return math.ldexp((mixed * mixed % 1000003 - 500001) / 7.0, mixed % 23)


@functools.lru_cache(maxsize=1 << 16)
def documented_results(combine, step, ranks):
    """The bits of docs/collectives.md's tree over aligned blocks of ranks."""
    bits = []
    for index in range(PERIOD):
        level = [operand(rank, step, index) for rank in range(ranks)]
        while len(level) > 1:
            odd_one = level[-1:] if len(level) % 2 else []
            level = list(map(combine, level[::2], level[1::2])) + odd_one
        bits.append(struct.unpack("<Q", struct.pack("<d", level[0]))[0])
    return bits


def fits(wanted_source, wanted_tag, arrival):
    return wanted_source in (ANY, arrival.source) and wanted_tag in (ANY, arrival.tag)


class RankReader:
    """Has a method for each kind of line in a record."""

    def __init__(self, pid):
        self.summary = {
            "pid": pid,
            "rank": None,
            "step": 0,
            "complaints": [],
            "facts": [],
            "times": {},
            "memory": {},
            "descriptors": [],  # of the rank and of its parent: the first counts, and the most
            "error": None,
            "later": [],
            "stalled": 0,
            "withdrawing": {},  # for each lane, the latest send that may have been cancelled
            "longest_step": 0,
            "long_steps": [],  # the start and the end of each
            "counts": collections.Counter(),
            "balance": [0],  # for each step, hashes of messages sent less those received
            "detail": collections.deque([[]], maxlen=STEPS_IN_DETAIL),
        }
        self.arrivals = []
        self.arrivals_before = []  # in the step before
        self.ended = collections.defaultdict(set)  # for each lane, the receives that have returned
        self.probed = {}

    def complain(self, check, text):
        earlier = [1 for other, _ in self.summary["complaints"] if other == check]
        if len(earlier) < MOST_COMPLAINTS:
            where = f"rank {self.summary['rank']}, step {self.summary['step']}"
            self.summary["complaints"].append((check, f"{where}: {text}"))

    def on_rank(self, rank):
        self.summary["rank"] = int(rank)

    def on_step(self, step, time):
        self.check_order()
        self.arrivals_before, self.arrivals = self.arrivals, []
        summary, times = self.summary, self.summary["times"]
        summary["longest_step"] = max(
            summary["longest_step"], float(time) - times.get("step", math.inf)
        )
        if float(time) - times.get("step", math.inf) > LONG_STEP_SECONDS:
            summary["long_steps"].append((times["step"], float(time)))
        times.setdefault("first step", float(time))
        times["step"] = float(time)
        summary["step"] = int(step)
        summary["balance"].append(0)
        summary["detail"].append([])

    def enter(self, sign, *message):
        text = " ".join(map(str, message))
        self.summary["balance"][-1] += sign * zlib.crc32(text.encode())
        self.summary["balance"][-1] %= 1 << 32
        self.summary["detail"][-1].append((sign, text))

    def on_send(self, lane, to, tag, number, length, digest):
        self.enter(+1, lane, self.summary["rank"], to, tag, number, length, digest)

    def on_withdrawing(self, lane, to, *message):
        self.summary["withdrawing"][lane] = " ".join(
            (lane, str(self.summary["rank"]), to, *message)
        )

    def on_withdrawn(self, lane, to, *message):
        self.summary["counts"]["cancels"] += 1
        self.enter(-1, lane, self.summary["rank"], to, *message)

    def on_block(self, lane, source, *message):
        self.summary["counts"]["blocks"] += 1
        self.enter(-1, lane, source, self.summary["rank"], *message)

    def on_probe(self, source, tag, length, lane):
        self.probed[lane] = (int(source), int(tag), length)

    def on_receive(self, lane, *fields):
        *numbers, length, digest, overrun = fields
        arrival = Arrival(lane, *map(int, numbers))
        self.arrivals.append(arrival)
        self.ended[lane].add(arrival.posted)
        rank, counts = self.summary["rank"], self.summary["counts"]
        sent_on = lane.partition("/")[0]  # threads that share a lane each add a suffix
        self.enter(-1, sent_on, arrival.source, rank, arrival.tag, arrival.number, length, digest)
        counts["messages"] += 1
        counts["bytes"] += int(length) if lane != "broadcast" and arrival.source != rank else 0
        if int(overrun):
            self.complain("once", f"bytes outside {arrival} were overwritten")
        if not fits(arrival.wanted_source, arrival.wanted_tag, arrival):
            self.complain("order", f"{arrival} does not fit its receive")
        if probed := self.probed.pop(lane, None):
            counts["probes"] += 1
            if probed != (arrival.source, arrival.tag, length):
                self.complain("probe", f"a probe saw {probed}, but then came {arrival}")

    def on_cancelled(self, lane, *numbers):
        """It was still pending, so no later receive may have got a message that fits it."""
        posted, source, tag, overrun = map(int, numbers)
        self.summary["counts"]["cancels"] += 1
        self.ended[lane].add(posted)
        if overrun:
            self.complain("once", f"the cancelled receive {posted} on {lane} was written to")
        for arrival in self.arrivals:
            if arrival.lane == lane and arrival.posted > posted and fits(source, tag, arrival):
                self.complain("order", f"{arrival} passed the pending receive {posted}")

    def check_order(self):
        """No receive may get a message while an earlier one that fits goes to a later receive."""
        latest = {}
        for arrival in sorted(self.arrivals, key=lambda arrival: arrival.posted):
            if arrival.number == UNNUMBERED:
                continue
            channel = (arrival.lane, arrival.source)
            for tag in (ANY, arrival.tag):
                if arrival.number < latest.get((channel, tag), -1):
                    self.complain(
                        "order", f"{arrival} was overtaken by number {latest[channel, tag]}"
                    )
            key = (channel, arrival.wanted_tag)
            latest[key] = max(latest.get(key, -1), arrival.number)

    def check_reduction(self, combine, step, ranks, strays, *words):
        self.summary["counts"]["reductions"] += 1
        bits = [int(word, 16) for word in words]
        if int(strays) or bits != documented_results(combine, int(step), int(ranks)):
            self.complain("bits", f"a reduction over {ranks} ranks is not the documented one")

    def on_sums(self, *fields):
        self.check_reduction(operator.add, *fields)

    def on_differences(self, *fields):
        self.check_reduction(operator.sub, *fields)

    def on_fact(self, promise, name, *numbers):
        self.summary["facts"].append((promise, name, *map(float, numbers)))

    def on_memory(self, when, rank_kib, agent_kib):
        self.summary["memory"][when] = (int(rank_kib) << 10, int(agent_kib) << 10)

    def on_descriptors(self, *counts):
        counts = list(map(int, counts))
        first, most = self.summary["descriptors"] or (counts, counts)
        self.summary["descriptors"] = (first, list(map(max, most, counts)))

    def on_round(self, number):
        """Only scripts look at these."""

    def on_stuck(self):
        """Nor does anything else look at this."""

    def on_stalled(self, seconds):
        self.summary["stalled"] = float(seconds)

    def on_error(self, time, call, class_is_other, *text):
        self.summary["error"] = (float(time), call, class_is_other == "1", " ".join(text))

    def on_later(self, time, call, class_is_other, *text):
        self.summary["later"].append((float(time), call, class_is_other == "1", " ".join(text)))

    def read(self, lines):
        for line in lines:
            kind, *fields = line.split()
            if kind in ("agreed", "crash", "finalizing", "finalized", "exit"):
                self.summary["times"][kind] = float(fields[0])
            else:
                getattr(self, "on_" + kind)(*fields)
        self.check_order()
        return self.summary | {
            "detail": list(self.summary["detail"]),
            "settled": self.settled_arrivals(),
        }

    def settled_arrivals(self):
        """The last steps' arrivals that no earlier receive, whose end is unknown, stands before."""
        first_pending = {
            lane: min(set(range(len(ended) + 1)) - ended) for lane, ended in self.ended.items()
        }
        return [
            arrival
            for arrival in self.arrivals_before + self.arrivals
            if arrival.posted < first_pending[arrival.lane]
        ]


def whole_lines(path):
    return path.read_text(errors="replace").split("\n")[:-1] if path.exists() else []


def read_json(path):
    return json.loads(path.read_text()) if path.exists() and path.stat().st_size else None


def summarize_machine(folder):
    folder = Path(folder)
    report = read_json(folder / "report.json")
    return {
        **read_json(folder / "launch.json"),
        "ending": read_json(folder / "ending.json"),
        "faults": read_json(folder / "faults.json") or [],
        "output_is_here": (folder / "output").exists(),  # other launchers have one for the job
        "output": [line[:500] for line in whole_lines(folder / "output")[:50]],
        "report": report,
        "records": [
            RankReader(int(path.stem)).read(whole_lines(path)) for path in folder.glob("*.record")
        ],
    }
