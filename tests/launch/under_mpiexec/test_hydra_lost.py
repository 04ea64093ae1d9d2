"""When MPICH's mpiexec fails, its proxies kill the ranks. The agents must then end by themselves."""

import socket

import hosted
import hydra
from harness import wait_until
from job_test import free_port


class Lost(hosted.Hosted, hydra.HydraTest):
    def assert_nothing_stays(self, run):
        self.assertNotEqual(run.code, 0)
        wait_until(lambda: not self.processes(), "the agents to end")

    def test_another_jobs_agent_dials_mpiexec(self):
        port = free_port()
        run = self.job("abcabc", "until", "never", MPIEXEC_PORT_RANGE=f"{port}:{port}")
        run.wait_ready(6)
        with socket.create_connection(("127.0.0.1", port)) as stranger:
            stranger.sendall(b"sluiceL1")
            self.assert_nothing_stays(run)
        self.assertIn("cannot find proxy with ID 1769303155", run.err)

    def test_mpiexec_is_killed(self):
        run = self.job("abcabc", "until", "never")
        run.wait_ready(6)
        run.process.kill()
        self.assert_nothing_stays(run)
