"""Spoils true records in one way at a time. The checker must name the promise broken."""

import json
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
    def doctor(folder):
        path = folder / f"machine-0/{name}.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {field: value}))

    return doctor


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
    "an overfull pool": ("memory", set_field("report", "pool_peak_bytes", 1 << 30)),
    "hidden recoveries": ("report", set_field("report", "recoveries", 1)),
    "a flattering maximum": (
        "report",
        set_field("report", "recovery_ms", {"p50": 0, "p99": 0, "max": 0}),
    ),
    "an underestimate": ("report", at_line("rank", lambda line: [line, ["stalled", "100"]])),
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
