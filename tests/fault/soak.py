"""`make soak`: over 10,000 recoveries with right answers, and memory and descriptors flat.
`make soak SOAK_RECOVERIES=100000` asks for more of them, and allows no more growth.

An agent keeps a bounded store of spare buffers, which goes on filling slowly for a long time. To
tell that from a leak, malloc is told to map every block of a page or more by itself. The heap then
holds small objects only and must be flat; the rest must stay within the store's bound.
"""

import os
import re
import time
from pathlib import Path
from unittest import mock

import processes
from job_test import KIB, MIB
from recorded_job import FaultTest

RECOVERIES = int(os.environ.get("SOAK_RECOVERIES", 10_000))
WINDOWS, STEPS_EACH = 12, RECOVERIES // 10
SECONDS_BETWEEN_LOOKS = STEPS_EACH / 2000  # each look reads a record, which grows with the run
HEAP_GROWTH = 128 * KIB  # 13 bytes for each of 10,000 recoveries
TOTAL_GROWTH = 4 * MIB  # the bound on spare buffers, from docs/links.md
SMALL_OBJECTS_ONLY = {"MALLOC_MMAP_THRESHOLD_": "4096", "MALLOC_TRIM_THRESHOLD_": "0",
                      "MALLOC_TOP_PAD_": "0"}


def heap(pid):
    spans = re.findall(r"^(\w+)-(\w+) .*\[heap\]$", Path(f"/proc/{pid}/maps").read_text(), re.M)
    return sum(int(end, 16) - int(start, 16) for start, end in spans)


def own_memory(pid):
    status = processes.status(pid)
    return sum(int(status[field].split()[0]) * KIB for field in ("RssAnon", "RssShmem"))


def descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


ALLOWED_GROWTH = {heap: HEAP_GROWTH, own_memory: TOTAL_GROWTH, descriptors: 0}


def watch_window(job, pids):
    """The least of each measure for each process, which leaves out messages on their way."""
    goal, least = job.steps() + STEPS_EACH, {}
    while job.steps() < goal:
        job.advance(1)
        for key in ((measure, pid) for measure in ALLOWED_GROWTH for pid in pids):
            value = key[0](key[1])
            least[key] = min(least.get(key, value), value)
        time.sleep(SECONDS_BETWEEN_LOOKS)
    totals = {measure.__name__: sum(least[measure, pid] for pid in pids)
              for measure in ALLOWED_GROWTH}
    print(f"step {job.steps()}: {totals}", flush=True)
    return least


class Soak(FaultTest):
    def test_many_recoveries(self):
        with mock.patch.dict(os.environ, SMALL_OBJECTS_ONLY):
            job = self.busy_job("--step-ms", 5)
        pids = job.all_pids()
        _warm_up, first, *_, last = [watch_window(job, pids) for _ in range(WINDOWS)]
        for measure, allowed in ALLOWED_GROWTH.items():
            growth, pid = max((last[measure, pid] - first[measure, pid], pid) for pid in pids)
            print(f"{measure.__name__} grew by at most {growth}", flush=True)
            self.assertLessEqual(growth, allowed, f"{measure.__name__} of {pid}")
        self.assertGreaterEqual(self.assert_only_delay(job)["recoveries"], RECOVERIES)
