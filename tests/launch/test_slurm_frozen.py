"""In an allocation, `sluice run` gives up a frozen machine after a failure, but no busy one."""

import os
import signal
import time

import slurm
from harness import subject, wait_until
from job_test import SLUICE


class Frozen(slurm.SlurmTest):
    def spread(self, *command):
        return self.start_command("salloc", "--quiet", "-N", 3, SLUICE, "run", "-n", 3,
                                  "--grace", 1, *command)

    def test_a_frozen_machine_does_not_hold_the_allocation(self):
        run = self.spread(subject(), "until", "stop")
        os.kill(run.wait_ready(3)[2][1], signal.SIGSTOP)
        self.assertEqual(run.code, 1, run.err)
        self.assertIn("srun has killed what was left", run.err)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_a_machine_that_is_still_at_work_is_waited_for(self):
        """Machine 0 waits for its report's reader, as it might for a core dump."""
        os.mkfifo(self.directory / "report")
        run = self.spread("--report", "report", subject(), "abort", 7)
        wait_until(lambda: "Exited with exit code 7" in run.err, "a machine to leave")
        time.sleep(16)
        self.assertIsNone(run.process.poll(), run.err)
        self.assertIn('"exit_code": 7', (self.directory / "report").read_text())
        self.assertEqual(run.code, 7)
        self.assertNotIn("killed what was left", run.err)
