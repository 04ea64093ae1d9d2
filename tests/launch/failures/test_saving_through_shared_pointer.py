"""A survivor of a failed job can save what it has with any blocking independent call."""

import subprocess
import unittest

from harness import PROGRAMS, LaunchTest
from job_test import SANITIZED


class SharedPointer(LaunchTest):
    def check_saves(self, name):
        program = self.directory / "program"
        source = PROGRAMS / name
        subprocess.run(["mpicc.mpich", source, "-o", program], check=True)
        run = self.start("-n", 2, "--grace", 50, program)
        self.assert_fatal(run, "rank 1")
        self.assertEqual(run.out, "saved\n")

    @unittest.skipIf(SANITIZED, "a sanitized library cannot be loaded by a program that is not")
    def test_a_survivor_saves_through_the_shared_pointer(self):
        self.check_saves("save_after_failure.c")

    @unittest.skipIf(SANITIZED, "a sanitized library cannot be loaded by a program that is not")
    def test_a_survivor_saves_after_a_loss_within_an_ordered_write(self):
        self.check_saves("save_after_ordered_write.c")
