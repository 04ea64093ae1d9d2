"""Large messages arrive whole where the kernel forbids reading them from their sender (P1)."""

from job_test import JobTest


class Fallback(JobTest):
    def test_kernel_forbids_reading_other_processes(self):
        for mode in ("eperm", "enosys", "efault", "midway"):
            for nodes in (1, 2):
                with self.subTest(mode=mode, nodes=nodes):
                    self.run_job("e2e_large", mode, ranks=6, nodes=nodes, seconds=60)
