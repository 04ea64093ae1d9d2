"""No two runs write at once under another MPI's mpiexec."""
# Each test runs by itself.

import signal
import unittest

import hosted
import hydra
import processes
from harness import wait_until
from job_test import SANITIZED
from under_mpiexec import test_open_mpirun


class Hydra(hosted.Reruns, hydra.HydraTest):
    def test_the_hosts_are_frozen_and_have_a_long_lease(self):
        self.freeze_and_rerun(SLUICE_SILENCE_LIMIT="20")

    def test_the_launcher_is_killed(self):
        self.kill_launcher_and_rerun("hydra")

    def test_nothing_waits_for_ranks_that_are_seen_to_be_dead(self):
        self.kill_everything_and_rerun()

    def test_a_start_that_cannot_wait_out_the_term_names_the_cure(self):
        self.wrapped_job(SLUICE_SILENCE_LIMIT="600").wait_ready(2)
        wait_until(lambda: len(list(self.directory.glob(".sluice-fronts-*/*"))) == 2, "the pulses")
        processes.send_signal(self.processes(), signal.SIGSTOP)
        new = self.wrapped_job(SLUICE_JOIN_TIMEOUT="10")
        self.assertEqual((new.code != 0, new.lines("ready")), (True, []))
        self.assertIn("raise SLUICE_JOIN_TIMEOUT to 650", new.err)


@unittest.skipIf(SANITIZED, "Hydra's test runs the same code")
class OpenMpirun(hosted.Reruns, test_open_mpirun.OpenMpirunTest):
    def test_the_hosts_are_frozen(self):
        self.freeze_and_rerun()
