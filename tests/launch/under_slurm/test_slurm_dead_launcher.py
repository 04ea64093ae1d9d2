"""A job should not outlive srun."""

import time
from signal import SIGKILL, SIGSTOP

import hosted
import processes
import slurm
from harness import wait_until


class DeadLauncher(hosted.Hosted, slurm.SlurmTest):
    def tearDown(self):
        self.kill_what_is_left()
        wait_until(lambda: not self.processes(), "the job to end")
        super().tearDown()

    def test_a_job_ends_when_both_processes_of_srun_are_killed(self):
        self.job("ab", "until", "never").wait_ready(2)
        srun = [pid for pid, name in self.processes().items() if name == "srun"]
        for number in SIGSTOP, SIGKILL:  # so that neither can clean up
            processes.send_signal(srun, number)
        limit = time.monotonic() + 30
        while self.processes() and time.monotonic() < limit:
            time.sleep(1)
        self.assertEqual(self.processes(), {}, "the job runs on")
