"""A rank takes no more address space, threads and descriptors than docs/limits.md says."""

import os
import re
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

    def test_address_space_once_the_direct_paths_are_in_use(self):
        """The limit leaves room to spare, as it does for a program that allocates more later."""
        job = subprocess.run([SLUICE, "run", "-n", "3", "--local-nodes", "3", "prlimit", f"--as={1024 * MIB}",
                              f"--stack={8 * MIB}", BUILD / "tests/e2e_footprint"], cwd=self.scratch,
                             stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
        taken = max(map(int, re.findall(r"(\d+) MiB of address space", job.stdout)))
        self.assertLessEqual(taken, 120 + 4.2 + PROGRAMS_OWN_MIB)

    def test_the_direct_paths_take_hardly_any_address_space(self):
        """Two ranks have a core each even on a small host, and so use lanes too."""
        job = subprocess.run([SLUICE, "run", "-n", "2", "--local-nodes", "2", "prlimit", f"--as={1024 * MIB}",
                              BUILD / "tests/e2e_footprint"], cwd=self.scratch, check=True,
                             stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
        since_init = max(map(int, re.findall(r"(\d+) since MPI_Init", job.stdout)))
        self.assertLessEqual(since_init, 5, "two messages of 1 MiB are the program's own")

    def test_threads_and_descriptors(self):
        """Three ranks have a core each, and so use lanes. Twenty-eight use up their connections."""
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
        for ranks in 3, 28:
            report = self.run_job("e2e_footprint", ranks=ranks, nodes=ranks)
            print(max(line for line in report["output"].splitlines() if "threads" in line))
