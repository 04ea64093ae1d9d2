"""The main job's loop gives the same bits however it is run (P4), up to full scale."""

import re

import processes
from job_test import KIB, MIB, JobTest


def digest(report):
    return re.search(r"digest (\w+)", report["output"])[1]


class SameBits(JobTest):
    def test_with_and_without_overflow(self):
        calm = self.run_job("e2e_timesteps", 20, 4, ranks=36)
        self.assertEqual((calm["recoveries"], calm["bytes_resent"]), (0, 0))
        for nodes, pool in ((1, 256 * KIB), (5, 256 * KIB), (36, 64 * KIB)):
            with self.subTest(nodes=nodes, pool=pool):
                report = self.run_job("e2e_timesteps", 20, 4, ranks=36, nodes=nodes, pool=pool)
                self.assert_overflowed(report)
                self.assertEqual(digest(report), digest(calm))


class BuiltAgainstMpich(JobTest):
    def test_runs_unchanged(self):
        shape = dict(ranks=16, nodes=4, pool=256 * KIB)
        theirs = self.run_job("e2e_timesteps_mpich", 20, 4, **shape)
        self.assert_overflowed(theirs)  # so it did run on Sluice's library
        self.assertEqual(digest(theirs), digest(self.run_job("e2e_timesteps", 20, 4, **shape)))


class Scale(JobTest):
    """4,096 processes with the default pool, and the usual soft limit of 1,024 open files."""

    def run_on(self, nodes):
        processes.limit_open_files(processes.USUAL_OPEN_FILES)
        steps, each = 3, 4
        report = self.run_job("e2e_timesteps", steps, each, ranks=4096, nodes=nodes, seconds=240)
        self.assert_overflowed(report)
        self.assertGreaterEqual(report["bytes_delivered"], steps * 4095 * each * 8000)
        self.assertLess(report["agent_peak_rss_bytes"], 64 * MIB)
        print(report)

    def test_512_nodes(self):
        self.run_on(512)

    def test_1000_nodes(self):
        self.run_on(1000)
