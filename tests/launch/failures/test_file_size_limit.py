"""`ulimit -f` limits the files that a job writes, and not Sluice's shared memory."""

import os
import signal
import subprocess

import hosted
import hydra
from harness import subject, sums, wait_until
from job_test import HYDRA, SLUICE


def shared_memory_creators():
    with open("/proc/sysvipc/shm") as table:
        return {int(row.split()[4]) for row in list(table)[1:]}


class FileSizeLimit(hosted.Hosted, hydra.HydraTest):
    def limited(self, limit, *command, **keywords):
        """Both the soft and the hard limit, as a shell's ulimit sets them."""
        return self.start_command("prlimit", f"--fsize={limit}", *command, **keywords)

    def test_a_job_runs_under_every_launcher(self):
        for limit in (0, 1 << 20):
            for ranks, launcher in ((1, []), (6, [SLUICE, "run", "-n", 6]),
                                    (6, [SLUICE, "run", "-n", 6, "--local-nodes", 3]),
                                    (6, [*HYDRA, "-hosts", "a,b", "-n", 6])):
                run = self.limited(limit, *launcher, subject(), "sum", env=hosted.LIBRARY,
                                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                self.assertEqual(sorted(run.process.communicate()[0].splitlines()), sums(ranks))
                self.assertEqual(run.code, 0)

    def test_a_killed_job_leaves_no_shared_memory(self):
        run = self.limited(1 << 20, SLUICE, "run", "-n", 2, subject(), "until", "never")
        run.wait_ready(2)
        os.killpg(run.pid, signal.SIGKILL)
        run.process.wait()
        wait_until(lambda: not self.processes() and run.pid not in shared_memory_creators(),
                   "the job and its memory to go")

    def test_output_or_a_report_past_the_limit_fails_the_run_with_a_line(self):
        self.assert_refused(self.limited(200, SLUICE, "run", "-n", 2, "seq", 1000), "File too large")
        self.assert_refused(self.limited(200, SLUICE, "run", "-n", 1, "--report", "r", "true"),
                            "report", "File too large")

    def test_the_ranks_own_files_are_still_limited(self):
        run = self.limited(4096, SLUICE, "run", "-n", 1, "sh", "-c", "ulimit -c 0; exec seq 9999 > f")
        self.assert_fatal(run, "rank 0 was killed by SIGXFSZ")
