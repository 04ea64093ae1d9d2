"""The old agent's port for metrics delays a rerun, and does not refuse it."""

from harness import LaunchTest, subject, sums
from job_test import free_port


class MetricsOfARerun(LaunchTest):
    def test_the_same_line_runs_after_sluice_run_was_killed(self):
        job = ("-n", 1, "--restarts", 1, "--grace", 5, "--metrics", free_port(), subject())
        old = self.start(*job, "stubborn")
        old.wait_ready(1)
        old.process.kill()
        old.process.wait()
        new = self.start(*job, "sum")
        code = new.code
        self.kill_what_is_left()
        self.assertEqual((code, new.lines("rank ")), (0, sums(1)), new.err)
