"""Spoils true records in one way at a time. The checker must name the promise broken."""

import functools
import json
import operator
import re
import shutil
import tempfile
from pathlib import Path

from stage import judge_folder


def edit_lines(edit):
    """Applies `edit` to records, as lists of lists of words, until it finds its place in one."""

    def doctor(folder):
        for path in sorted(folder.glob("machine-0/*.record")):
            lines = [line.split() for line in path.read_text().splitlines()]
            if edit(lines):
                return path.write_text("".join(" ".join(line) + "\n" for line in lines))
        raise LookupError("no record has a line to doctor")

    return doctor


def at_line(start, change, which=0):
    """`change` takes a line that has this start, and gives the lines to put in its place."""

    def edit(lines):
        found = [
            i for i, line in enumerate(lines) if (" ".join(line) + " ").startswith(start + " ")
        ]
        if found:
            lines[found[which] : found[which] + 1] = change(lines[found[which]])
        return found

    return edit_lines(edit)


def set_word(start, index, change, which=0):
    return at_line(
        start, lambda line: [[*line[:index], str(change(line[index])), *line[index + 1 :]]], which
    )


def swap_arrivals(same_tag):
    """Two receives of one pattern trade the messages that they got from one sender."""

    def edit(lines):
        earlier = {}
        for line in lines:
            if line[0] == "step":
                earlier = {}
            if line[:2] == ["receive", "burst"] and (line[4] != "-1") == same_tag:
                first = earlier.setdefault(tuple(line[3:6]), line)
                if first is not line and (first[6] == line[6]) == same_tag:
                    first[6:], line[6:] = line[6:], first[6:]
                    return True
        return False

    return edit_lines(edit)


def set_field(name, field, value):
    return edit_json(name, lambda content: content.update({field: value}))


def edit_json(name, edit):
    def doctor(folder):
        path = folder / f"machine-0/{name}.json"
        content = json.loads(path.read_text())
        edit(content)
        path.write_text(json.dumps(content))

    return doctor


def add_to(name, *keys, amount):
    def edit(content):
        functools.reduce(operator.getitem, keys[:-1], content)[keys[-1]] += amount

    return edit_json(name, edit)


def edit_output(edit):
    def doctor(folder):
        path = folder / "machine-0/output"
        path.write_text(edit(path.read_text()))

    return doctor


def append(*texts):
    """Adds lines to the last step of the first record, in which @ stands for that rank."""

    def edit(lines):
        rank = next(line[1] for line in lines if line[0] == "rank")
        lines += [text.replace("@", rank).split() for text in texts]
        return True

    return edit_lines(edit)


def pass_pending_receive(lines):
    """A cancelled receive becomes one that fitted what a later receive had already got."""
    latest = {}
    for line in lines:
        if line[0] == "receive":
            latest[line[1]] = int(line[2])
        elif line[0] == "cancelled" and int(line[2]) < latest.get(line[1], -1):
            line[3:5] = "-1", "-1"
            return True
    return False


def swell_tableau(samples):
    samples[-1]["sends"] = {pid: count + 10 for pid, count in samples[-1]["sends"].items()}


def starve_tableau(samples):
    samples[-1]["sends"] = dict.fromkeys(samples[-1]["sends"], 25)


def name_nobody(samples):
    for sample in samples:
        sample["status"]["silent_machines"] = []


def name_a_rank_awake(folder):
    """In the first status that was asked for over half a second after the pause."""
    (path,) = folder.glob("*/faults.json")
    (pause,) = json.loads(path.read_text())
    pid = int(min(path.parent.glob("*.record")).stem)

    def edit(samples):
        late = (each for each in samples if each["asked"] > pause["at"] + pause["seconds"] + 0.5)
        next(late)["status"]["groups"].append({"state": "not responding", "named": [{"pid": pid}]})

    edit_json("samples", edit)(folder)


def fence(machines, decisions):
    """The report then claims that no decision fenced more than one machine, which is the limit."""

    def edit(report):
        report["largest_fence"] = 1
        report["latest_recoveries"][0].update(
            fenced_machines=[{"machine": each} for each in machines],
            fenced_links=[],
            decisions=[{"machines": each, "links": []} for each in decisions],
        )

    return edit_json("report", edit)


def flip_bit(word):
    return f"{int(word, 16) ^ 1:x}"


OF_FINISHED_JOB = {
    "a lost message": ("once", at_line("receive halo", lambda line: [])),
    "a duplicate": ("once", at_line("receive halo", lambda line: [line, line])),
    "a message never sent": ("once", at_line("send burst", lambda line: [])),
    "altered bytes": ("once", set_word("receive halo", 9, flip_bit)),
    "a short message": ("once", set_word("receive halo", 8, lambda word: int(word) - 1)),
    "an altered broadcast": ("once", set_word("receive broadcast", 9, flip_bit)),
    "an overrun": ("once", set_word("receive halo", 10, lambda _: 1)),
    "a missing rank": ("once", lambda folder: next(folder.glob("machine-0/*.record")).unlink()),
    "overtaking on a tag": ("order", swap_arrivals(same_tag=True)),
    "overtaking across tags": ("order", swap_arrivals(same_tag=False)),
    "a wrong match": ("order", set_word("receive halo", 4, lambda _: 99)),
    "a lying probe": ("probe", set_word("probe", 3, lambda word: int(word) + 1)),
    "one bit of a sum": ("bits", set_word("sums", 5, flip_bit)),
    "the tail of a sum": ("bits", set_word("sums", 3, lambda _: 1)),
    "a hang": ("progress", at_line("finalized", lambda line: [])),
    "a starved sender": (
        "progress",
        at_line("rank", lambda line: [line, "fact P2 passed 9 0 8".split()]),
    ),
    "a failed launcher": ("progress", set_field("ending", "code", 1)),
    "a swollen rank": ("memory", set_word("memory last", 2, lambda word: int(word) + 100_000)),
    "a rank's leaked descriptors": ("memory", set_word("descriptors", 1, lambda _: 100, which=-1)),
    "an agent's leaked descriptors": (
        "memory",
        set_word("descriptors", 2, lambda _: 500, which=-1),
    ),
    "too wide a fence": ("report", set_field("report", "largest_fence", 2)),
    "a decision wider than the report admits": ("report", fence([1, 2], decisions=[[1, 2]])),
    "a machine that no decision fenced": ("report", fence([1, 2], decisions=[[1]])),
    "three decisions": ("report", fence([1, 2, 3], decisions=[[1], [2], [3]])),
    "an overfull pool": ("memory", set_field("report", "pool_peak_bytes", 1 << 30)),
    "hidden recoveries": ("report", set_field("report", "recoveries", 1)),
    "a flattering maximum": (
        "report",
        set_field("report", "recovery_ms", {"p50": 0, "p99": 0, "max": 0}),
    ),
    "an underestimate": ("report", at_line("rank", lambda line: [line, ["stalled", "100"]])),
    "no report": ("report", lambda folder: (folder / "machine-0/report.json").unlink()),
    "an orphan": ("ending", set_field("ending", "left_behind", ["audit_client"])),
}

OF_FAILED_JOB = {
    "a survivor never told": ("fatal", at_line("error", lambda line: [])),
    "a survivor told late": ("fatal", set_word("error", 1, lambda word: float(word) + 30)),
    "a false alarm": ("delay", set_word("error", 1, lambda word: float(word) - 30)),
    "a later call that succeeds": ("fatal", set_word("later", 3, lambda _: 0)),
    "a later call that hangs": ("fatal", at_line("later", lambda line: [], which=-1)),
    "a wrong last message": ("once", set_word("receive", 9, flip_bit, which=-1)),
    "a last message twice": ("once", at_line("receive", lambda line: [line, line], which=-1)),
    "exit code 0": ("ending", set_field("ending", "code", 0)),
    "a launcher that lingers": ("ending", add_to("ending", "at", amount=60)),
    "the wrong rank blamed": (
        "ending",
        edit_output(lambda text: re.sub(r"rank \d+", "rank 99", text)),
    ),
    "an overfull pool in a failed job": ("memory", set_field("report", "pool_peak_bytes", 1 << 30)),
    "a message skipped just before the end": (
        "order",
        append("send last @ 0 0 8 a", "send last @ 0 1 8 b", "receive last 0 -1 -1 @ 0 1 8 b 0"),
    ),
}

OF_THREADS = {
    "a lost empty message": (
        "once",
        at_line("step 3", lambda line: [line, "send jumble1 0 0 -1 0 0".split()]),
    ),
    "a message for both threads": (
        "once",
        at_line("receive shared/1", lambda line: [line, ["receive", "shared/2", *line[2:]]]),
    ),
    "a cancelled send that arrives": (
        "once",
        at_line("send jumble1", lambda line: [line, ["withdrawn", *line[1:]]]),
    ),
    "a send that vanishes in its cancel": ("once", at_line("withdrawn", lambda line: [])),
    "a cancelled receive that was written to": ("once", set_word("cancelled", 5, lambda _: 1)),
    "an altered block of a collective": ("once", set_word("block", 6, flip_bit)),
    "a pending receive passed over": ("order", edit_lines(pass_pending_receive)),
    "swapped operands": (
        "bits",
        set_word("differences", 4, lambda word: f"{int(word, 16) ^ 1 << 63:x}"),
    ),
    "an error in one thread": ("progress", append("later 0 MPI_Recv 1 some error")),
}

OF_TABLEAU = {
    "a pool that holds more than it says": ("memory", edit_json("samples", swell_tableau)),
    "sends that block too soon": ("progress", edit_json("samples", starve_tableau)),
    "one message miscounted": ("report", add_to("report", "messages_delivered", amount=1)),
    "a wrong state": ("status", add_to("samples", 0, "status", "groups", 0, "state", amount="0")),
    "a wrong metric": (
        "status",
        add_to("samples", 0, "metrics", "sluice_recoveries_total", amount=-1),
    ),
    "a split line": ("ending", edit_output(lambda text: text.replace("aa", "a\na", 1))),
}

OF_PAUSE = {
    "a silent machine overlooked": ("status", edit_json("samples", name_nobody)),
    "a rank named after its pause": ("status", name_a_rank_awake),
    "a counter that runs backwards": (
        "status",
        add_to("samples", 0, "status", "recoveries", amount=10_000),
    ),
}

FORGERIES = {
    "uneven-machines": OF_FINISHED_JOB,
    "kill-rank": OF_FAILED_JOB,
    "threads": OF_THREADS,
    "status-tableau": OF_TABLEAU,
    "status-paused-machine": OF_PAUSE,
}


def forgeries_accepted(folder, forgeries):
    accepted = []
    for name, (check, doctor) in forgeries.items():
        with tempfile.TemporaryDirectory() as scratch:
            copy = Path(shutil.copytree(folder, Path(scratch) / "copy"))
            doctor(copy)
            if check not in dict(judge_folder(copy).complaints):
                accepted.append(name)
    return accepted
