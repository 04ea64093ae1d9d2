"""Large messages arrive whole where the kernel forbids reading them from their sender (P1)."""

import subprocess

from job_test import SLUICE, JobTest


class Fallback(JobTest):
    def test_kernel_forbids_reading_other_processes(self):
        for mode in ("eperm", "enosys", "efault", "midway"):
            for nodes in (1, 2):
                with self.subTest(mode=mode, nodes=nodes):
                    self.run_job("e2e_large", mode, ranks=6, nodes=nodes, seconds=60)


class WithinAMachine(JobTest):
    def test_a_halo_is_answered_before_its_receiver_waits(self):
        self.run_job("e2e_large", "halos", ranks=2, nodes=1, seconds=60)


class Check(JobTest):
    def test_sluice_check_approves_of_a_sound_path(self):
        """The other tests of this command share the host, and so must accept a fallback."""
        check = subprocess.run([SLUICE, "check"], cwd=self.scratch, text=True, timeout=120,
                               stdin=subprocess.DEVNULL, capture_output=True, check=False)
        self.assertEqual((check.returncode, check.stderr), (0, ""), check.stdout)
