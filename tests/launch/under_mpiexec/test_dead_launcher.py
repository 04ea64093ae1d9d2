"""A job does not outlive MPICH's mpiexec."""
# Each test runs by itself.

import json
import signal
import time

import hosted
import hydra
import processes
from harness import subject


class DeadLauncher(hydra.HydraTest):
    def setUp(self):
        super().setUp()
        variables = {**hosted.LIBRARY, "SLUICE_REPORT": "report"}
        self.launch("ab", subject(), "until", "never", env=variables).wait_ready(2)

    def test_a_job_ends_when_its_launcher_dies(self):
        self.kill_launcher_and_expect_failure()

    def test_also_after_a_request_for_a_checkpoint_that_the_launcher_outlived(self):
        agents = [pid for pid, name in self.processes().items() if name == "sluice-agent"]
        processes.send_signal(agents, signal.SIGUSR1)
        time.sleep(15)  # a signal excuses a death for 5 s, and agents may be slow to look
        self.kill_launcher_and_expect_failure()

    def kill_launcher_and_expect_failure(self):
        launcher = [pid for pid, name in self.processes().items() if "hydra" in name]
        for number in signal.SIGSTOP, signal.SIGKILL:  # so that no part of it can clean up
            processes.send_signal(launcher, number)
        processes.wait_until(lambda: not self.processes(), 30, "the job to end", every=1)
        report = json.loads((self.directory / "report").read_text())
        self.assertNotEqual(report["exit_code"], 0)
