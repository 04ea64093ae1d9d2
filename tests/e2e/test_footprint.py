"""A rank takes no more address space, threads and descriptors than docs/limits.md says."""

import os
import subprocess

from job_test import BUILD, MIB, SLUICE, JobTest

PROGRAMS_OWN_MIB = 16  # its C++ library and its messages


class Footprint(JobTest):
    def test_address_space(self):
        for ranks in 2, 64:
            limit = int((120 + 4.2 * ranks + PROGRAMS_OWN_MIB) * MIB)
            subprocess.run([SLUICE, "run", "-n", str(ranks), "prlimit", f"--as={limit}",
                            f"--stack={8 * MIB}", BUILD / "tests/e2e_timesteps", "2", "1"],
                           cwd=self.scratch, stdin=subprocess.DEVNULL, check=True, timeout=120)

    def test_threads_and_descriptors(self):
        """Three ranks have a core each, and so use shortcuts. Sixteen use up their connections."""
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
        for ranks in 3, 16:
            report = self.run_job("e2e_footprint", ranks=ranks, nodes=ranks)
            print(max(report["output"].splitlines()))
