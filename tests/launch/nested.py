"""A farm: each of two tasks runs a launcher of its own. test_nested.py and test_slurm_nested.py use it."""

import sys

from harness import endless_input, subject, sums, wait_until
from hosted import LIBRARY
from job_test import HYDRA, SLUICE

CLOSING_WRAPPER = (sys.executable, "-c", "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))")
CONTAINER = ("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc")
SLUICE_RUN = (SLUICE, "run", "--no-mpi")
# Two of them that start together may trip over each other's folders, unless each has its own.
MPIRUN = ("sh", "-c", 'TMPDIR=$(mktemp -d -p "$PWD") exec "$@"', "sh", "mpirun.openmpi",
          "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
          "--mca", "oob_tcp_if_include", "lo")
# MPICH's mpiexec passes the end of its input on, and dies of SIGPIPE if the ranks have ended by then.
MPIEXEC = ("sh", "-c", 'mkfifo input.$$; exec "$@" <> input.$$', "sh", *HYDRA)


class Nested:
    def farm(self, outer, inner, ranks, wrapper=()):
        return self.start_command(*outer, "-n", 2, *inner, "-n", ranks, *wrapper, subject(), "sum",
                                  env=LIBRARY, stdin=endless_input())

    def assert_separate_jobs(self, outer, inner, wrapper=()):
        for ranks in (1, 3):
            run = self.farm(outer, inner, ranks, wrapper)
            self.assertEqual((run.code, run.lines("rank ")), (0, sorted(sums(ranks) * 2)), run.err)

    def assert_no_job(self, outer, inner, wrapper=()):
        run = self.farm(outer, inner, 1, wrapper)
        self.assertNotEqual(run.code, 0)
        self.assertIn("runs inside another job", run.err)
        self.assertEqual(run.lines("rank "), [])
        wait_until(lambda: not self.processes(), "the farm to end")
