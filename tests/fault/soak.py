"""`make soak`: over 10,000 recoveries with right answers, and memory and descriptors flat."""

import os

import processes
from job_test import KIB
from recorded_job import FaultTest

STEPS = 12_000
ALLOWED_GROWTH = 128 * KIB  # less than 16 bytes for each recovery


def own_memory(pid):
    status = processes.status(pid)
    return sum(int(status[field].split()[0]) * KIB for field in ("RssAnon", "RssShmem"))


def descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


class Soak(FaultTest):
    def test_ten_thousand_recoveries(self):
        job = self.busy_job("--step-ms", 5)
        pids, samples = job.all_pids(), []
        for _ in range(6):
            job.advance(STEPS // 6, seconds=600)
            samples.append({pid: (own_memory(pid), descriptors(pid)) for pid in pids})
            memory, files = map(sum, zip(*samples[-1].values()))
            print(f"step {job.steps()}: {memory // KIB} KiB and {files} descriptors in all",
                  flush=True)
        report = self.assert_only_delay(job)
        print(report)
        self.assertGreaterEqual(report["recoveries"], 10_000)
        for pid in pids:
            (memory_before, files_before), (memory, files) = samples[0][pid], samples[-1][pid]
            self.assertLessEqual(memory - memory_before, ALLOWED_GROWTH, f"memory of {pid}")
            self.assertLessEqual(files, files_before, f"descriptors of {pid}")
