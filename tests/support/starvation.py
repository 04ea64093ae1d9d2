"""Keeps processes ready to run, but gives them no processor."""

import contextlib
import os
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import processes

RIVALS = 40  # each has its turn first, and a turn uses up the quota of a second or more


def make_cgroup():
    """Returns it, and a function that sets its quota to a thousandth of a core or lifts it."""
    root = Path("/sys/fs/cgroup")
    try:
        group = Path(tempfile.mkdtemp(prefix="sluice-test-",
                                      dir=root / "cpu" if (root / "cpu").is_dir() else root))
    except OSError as error:
        raise unittest.SkipTest(f"no cgroup can be made: {error}") from error
    if (group / "cpu.max").exists():
        return group, lambda on: (group / "cpu.max").write_text("1000 1000000" if on else "max")
    if (group / "cpu.cfs_quota_us").exists():
        (group / "cpu.cfs_period_us").write_text("1000000")
        return group, lambda on: (group / "cpu.cfs_quota_us").write_text("1000" if on else "-1")
    group.rmdir()
    raise unittest.SkipTest("there are no CPU quotas")


def is_removed(group):
    with contextlib.suppress(OSError):
        group.rmdir()
    return not group.exists()


class Starver:
    """Skips the test if no cgroup can be made. The test must end the processes that it starves."""

    def __init__(self, test):
        self.group, self.set_quota = make_cgroup()
        test.addCleanup(processes.wait_until, lambda: is_removed(self.group), 60, "an empty cgroup")

    def starve(self, pids, seconds):
        """All their threads queue behind busy rivals for one processor, under a tiny quota."""
        cpu = {max(os.sched_getaffinity(0))}
        rivals = [subprocess.Popen(["sh", "-c", "read go; while :; do :; done"],
                                   stdin=subprocess.PIPE) for _ in range(RIVALS)]
        threads = [int(task.name) for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()]
        try:
            for pid in [*pids, *(rival.pid for rival in rivals)]:
                (self.group / "cgroup.procs").write_text(str(pid))
            for thread in [*threads, *(rival.pid for rival in rivals)]:
                os.sched_setaffinity(thread, cpu)
            for thread in threads:
                os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
            self.set_quota(True)
            for rival in rivals:
                rival.stdin.close()
            time.sleep(seconds)
        finally:
            for rival in rivals:
                rival.kill()
            self.set_quota(False)
            for rival in rivals:
                rival.wait()
        with contextlib.suppress(ProcessLookupError):
            for thread in threads:
                os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))
