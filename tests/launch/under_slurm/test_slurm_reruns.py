"""No two runs write at once under srun."""
# Each test runs by itself.

import unittest

import hosted
import slurm
from job_test import SANITIZED


@unittest.skipIf(SANITIZED, "Hydra's tests run the same code")
class Srun(hosted.Reruns, slurm.SlurmTest):
    def test_the_nodes_are_frozen(self):
        self.freeze_and_rerun()

    def test_srun_is_killed_in_its_first_second(self):
        self.kill_launcher_and_rerun("srun")
