"""The tests of silence under MPICH's mpiexec, on crowded cores. `make test-verdict` runs this."""

import os
import subprocess
import sys

from job_test import JobTest
from open_bug import open_bug

CORES = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))


class LongCrowded(JobTest):
    @open_bug("hydra-silence-failed-once", "they failed beside busy loops")
    def test_the_tests_of_silence_pass_beside_busy_loops(self):
        loop = ["taskset", "-c", CORES, "sh", "-c", "while :; do :; done"]
        self.loops = [subprocess.Popen(loop, start_new_session=True) for _ in range(12)]
        run = subprocess.run(["taskset", "-c", CORES, sys.executable, "-B", "-m", "unittest",
                              "under_mpiexec.test_hydra_silence"],
                             stderr=subprocess.PIPE, text=True)
        print(run.stderr)
        self.assertEqual(run.returncode, 0, "they failed beside busy loops")
