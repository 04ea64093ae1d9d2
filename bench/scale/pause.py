"""Pauses this machine's part of the job when the stopwatch gives its cue, just ahead of a burst."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path


def parents():
    """Each process's parent, by process id."""
    found = {}
    for stat in (folder / "stat" for folder in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError, IndexError):
            found[int(stat.parent.name)] = int(stat.read_text().rpartition(")")[2].split()[1])
    return found


class Pause:
    def __init__(self, seconds, launcher):
        """`launcher` is the id of `sluice run`, or None if other machines share it."""
        self.seconds = seconds
        self.launcher = launcher
        self.cues_taken = 0
        self.paused = set()
        self.ends_at = 0

    def advance(self, output, now):
        if self.paused and now >= self.ends_at:
            self.end()
        cues = re.findall(r"^cue (\d+)\n", output, re.MULTILINE)
        if len(cues) > self.cues_taken and not self.paused:
            self.cues_taken = len(cues)
            self.begin(int(cues[-1]))

    def begin(self, rank):
        """A machine's ranks are the children of its agent."""
        parent_of = parents()
        if agent := parent_of.get(rank):
            ranks = {pid for pid, parent in parent_of.items() if parent == agent}
            self.paused = {agent, *ranks, self.launcher or agent}
            self.signal(signal.SIGSTOP)
            self.ends_at = time.time() + self.seconds  # finding the processes may have taken long

    def end(self):
        self.signal(signal.SIGCONT)
        self.paused = set()

    def signal(self, number):
        for pid in self.paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
