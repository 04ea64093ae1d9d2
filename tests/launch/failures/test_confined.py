"""Ranks whose container gives them a clock of their own, or little address space."""

import subprocess
import time
import unittest

from job_test import BUILD, SANITIZED
from watched import OVER_THE_LIMIT, WATCHED, WatchedTest

WITHOUT_PROC = ("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "sh")


def clock_ahead(seconds):
    return ("unshare", "--time", f"--monotonic={seconds}", "--fork")


@unittest.skipIf(SANITIZED, "a sanitizer needs /proc, and terabytes of address space")
class Confined(WatchedTest):
    def test_a_clock_of_its_own_needs_no_proc(self):
        if subprocess.run([*clock_ahead(-20), *WITHOUT_PROC, "true"]).returncode != 0:
            self.skipTest("this user cannot make time namespaces")
        runs = [self.start_watched(*clock_ahead(seconds), *WITHOUT_PROC, WATCHED, "running", "flood",
                                   options=("--local-nodes", 2, "--pool", "64K"))
                for seconds in (0, 1, 100_000, -20)]
        for run in runs:
            self.victim_of(run)
        time.sleep(OVER_THE_LIMIT)
        self.go()
        for run in runs:
            self.assert_finished(run)

    def test_a_busy_agent_is_not_silent_to_a_rank_whose_measured_clock_lags(self):
        if subprocess.run([*WITHOUT_PROC, "true"]).returncode != 0:
            self.skipTest("this user cannot make mount namespaces")
        self.assert_finished(self.start_watched(*WITHOUT_PROC, BUILD / "tests" / "slow_clock", 24,
                                                options=("--local-nodes", 2, "--lanes", "off")))

    def test_a_job_that_runs_under_one_limit_runs_under_every_higher_one(self):
        runs = {mib: self.start_watched("prlimit", f"--as={mib << 20}", WATCHED, "allocate", 100,
                                        options=("--local-nodes", 2))
                for mib in range(200, 440, 20)}
        passed = [mib for mib, run in runs.items() if run.code == 0]
        self.assertIn(420, passed)
        self.assertEqual(passed, [mib for mib in runs if mib >= passed[0]])
        self.assertLessEqual(passed[0], 280)
