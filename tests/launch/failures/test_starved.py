"""A process that is ready to run, but gets no processor for longer than the silence limit."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import processes
from watched import OVER_THE_LIMIT, WATCHED, WRAPPER, WatchedTest

RIVALS = 40  # each has its turn first, and a turn uses up the quota of a second or more
CONTAINER = ("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc")


def make_cgroup():
    """Returns it, and a function that sets its quota to a thousandth of a core or lifts it."""
    root = Path("/sys/fs/cgroup")
    try:
        group = Path(tempfile.mkdtemp(prefix="sluice-test-",
                                      dir=root / "cpu" if (root / "cpu").is_dir() else root))
    except OSError as error:
        raise unittest.SkipTest(f"no cgroup can be made: {error}")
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


class Starved(WatchedTest):
    def setUp(self):
        super().setUp()
        self.group, self.set_quota = make_cgroup()
        self.addCleanup(processes.wait_until, lambda: is_removed(self.group), 60, "an empty cgroup")

    def starve(self, pids, seconds=OVER_THE_LIMIT + 3):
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

    def start_running(self, *wrapper, options=()):
        """Returns the job, its rank 1, and that rank's parent."""
        run = self.start_watched(*wrapper, WATCHED, "running", options=options)
        victim = self.victim_of(run)
        return run, victim, int(processes.status(victim)["PPid"])

    def test_a_rank_or_a_lone_agent_is_not_taken_for_stopped(self):
        bare, wrapped, agent, both, later = (self.start_running(*wrapper)
                                             for wrapper in ((), WRAPPER, (), (), ()))
        self.starve([bare[1], wrapped[1], agent[2], *both[1:], *later[1:]])
        self.assertEqual(later[0].err, "")
        os.kill(later[1], signal.SIGSTOP)
        self.go()
        for run, _, _ in (bare, wrapped, agent, both):
            self.assert_finished(run)
        self.assert_fatal(later[0], "rank 1 has been stopped")

    def test_nor_is_an_agent_by_other_machines(self):
        run, _, agent = self.start_running(options=("--local-nodes", 2))
        try:
            self.starve([agent])
            self.go()
            self.assert_finished(run)
        finally:
            while left := self.processes():
                processes.send_signal(left, signal.SIGKILL)
                time.sleep(0.1)

    def test_nor_by_ranks_that_cannot_see_it(self):
        run = self.start_watched(*CONTAINER, WATCHED, "running")
        self.victim_of(run)
        self.starve([run.pid])
        self.go()
        self.assert_finished(run)
