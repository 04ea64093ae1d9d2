"""`make soak`: over 10,000 recoveries with right answers, and memory and descriptors flat.

Resident memory may rise in a few jumps, as an agent's bounded store of spare buffers meets a larger
burst than before. A leak shows as a rise in nearly every window. See journal/fault-harness.md.
"""

import os
import time

import processes
from job_test import KIB, MIB
from recorded_job import FaultTest

WINDOWS, STEPS_EACH = 12, 1000
STEADY_GROWTH = 12 * KIB  # in one window: 12 bytes for each recovery
TOTAL_GROWTH = 4 * MIB  # the bound on spare buffers, from docs/links.md


def own_memory(pid):
    status = processes.status(pid)
    return sum(int(status[field].split()[0]) * KIB for field in ("RssAnon", "RssShmem"))


def descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def watch_window(job, pids):
    """Each process's least memory, which leaves out the client's own message buffers."""
    goal, samples = job.steps() + STEPS_EACH, []
    while job.steps() < goal:
        job.advance(1)
        samples.append([own_memory(pid) for pid in pids])
        time.sleep(0.5)
    return [min(column) for column in zip(*samples)]


class Soak(FaultTest):
    def test_ten_thousand_recoveries(self):
        job = self.busy_job("--step-ms", 5)
        pids, memory, files = job.all_pids(), [], []
        for _ in range(WINDOWS):
            memory.append(watch_window(job, pids))
            files.append([descriptors(pid) for pid in pids])
            print(f"step {job.steps()}: {sum(memory[-1]) // KIB} KiB and {sum(files[-1])} "
                  "descriptors in all", flush=True)
        self.assertEqual(files[-1], files[0])
        for pid, series in zip(pids, zip(*memory)):
            rises = sorted(after - before for before, after in zip(series, series[1:]))
            self.assertLessEqual(rises[len(rises) // 4], STEADY_GROWTH, f"{pid} leaks: {series}")
            self.assertLessEqual(series[-1] - series[0], TOTAL_GROWTH, f"{pid} grew: {series}")
        report = self.assert_only_delay(job)
        self.assertGreaterEqual(report["recoveries"], 10_000)
