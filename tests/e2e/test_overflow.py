"""Overflow is only delay (P1, P2, P3, P5). The programs check every byte and its order."""

import json
import os
import signal
import subprocess
import time

import processes
from job_test import KIB, MIB, SANITIZED, JobTest, overflows, sluice_run

RESULT_BYTES = 8000


class Incast(JobTest):
    """3,000 senders burst 120 MB at one late collector with the default pool."""

    def burst(self, order):
        senders, each = 3000, 5
        report = self.run_job("e2e_incast", order, each, ranks=senders + 1, nodes=64)
        self.assert_overflowed(report)
        self.assertLessEqual(report["recoveries"], 5)
        self.assertGreater(report["pool_peak_bytes"], 48 * MIB)
        self.assertGreaterEqual(report["bytes_delivered"], senders * each * RESULT_BYTES)

    def test_any_source(self):
        self.burst("any")

    def test_rank_order(self):
        self.burst("rank")

    def test_reverse_order(self):
        self.burst("reverse")


class FullPool(JobTest):
    CASES = ("by-sender", "by-tag", "by-communicator", "any-tag", "probes", "reduction",
             "two-collectors", "larger-than-the-pool", "many-pending-sends")

    def run_cases(self, pool, nodes, cases=CASES):
        for case in cases:
            with self.subTest(case):
                report = self.run_job("e2e_full_pool", case, pool, ranks=8, nodes=nodes, pool=pool,
                                      seconds=60)
                self.assert_overflowed(report)
                self.assertGreater(report["pool_peak_bytes"], pool / 2)

    def test_default_pool_on_one_node(self):
        self.run_cases(64 * MIB, 1)

    def test_default_pool_on_local_nodes(self):
        self.run_cases(64 * MIB, 4)

    def test_passed_by_forty_thousand(self):
        for pool in (64 * MIB, 256 * KIB):
            for nodes in (1, 4):
                with self.subTest(pool=pool, nodes=nodes):
                    self.run_cases(pool, nodes, ["all-pending-sends"])

    def test_small_pool_on_one_node(self):
        self.run_cases(256 * KIB, 1)

    def test_small_pool_on_local_nodes(self):
        self.run_cases(256 * KIB, 4)


class Recoveries(JobTest):
    def test_second_overflow_during_a_recovery(self):
        rounds = 150
        report = self.run_job("e2e_staggered", rounds, ranks=80, nodes=40, pool=256 * KIB)
        self.assert_overflowed(report)
        self.assertGreater(overflows(report), rounds / 4)
        self.assertLessEqual(report["recoveries"], 2 * rounds, "more recoveries than overflows")

    def test_sustained_flood_takes_a_handful(self):
        """240 MB through a 1 MiB pool refills it over 200 times."""
        for nodes in (1, 8):
            with self.subTest(nodes=nodes):
                report = self.run_job("e2e_flood", 2000, 0.5, 30, ranks=16, nodes=nodes, pool=MIB)
                self.assert_overflowed(report)
                self.assertLessEqual(report["recoveries"], 5)
                self.assertLessEqual(report["bytes_resent"], report["bytes_delivered"] / 4)


class StalledRecovery(JobTest):
    def flags(self, pattern):
        return [path.name for path in self.scratch.glob(pattern)]

    def test_is_global_and_is_reported_in_full(self):
        """A machine that has no part in the overflow stands still, so a strict recovery cannot
        end."""
        job = subprocess.Popen(
            sluice_run("e2e_stalled", ranks=8, local_nodes=4, pool=256 * KIB, recovery="strict",
                       report="report.json"),
            cwd=self.scratch, stdin=subprocess.DEVNULL)
        processes.wait_until(lambda: len(self.flags("ready-*")) == 8, 60, "the job to start")
        agent = int(self.flags("ready-7-*")[0].rpartition("-")[2])
        os.kill(agent, signal.SIGSTOP)
        (self.scratch / "flood").touch()
        processes.wait_until(lambda: self.flags("flooded"), 5, "the blocking sends to return")
        time.sleep(2)

        stuck_since = time.monotonic()
        (self.scratch / "chat").touch()
        time.sleep(1)
        self.assertEqual(self.flags("heard-*"), [], "a bystander sent during the recovery")
        stuck_ms = (time.monotonic() - stuck_since) * 1000
        os.kill(agent, signal.SIGCONT)
        processes.wait_until(lambda: len(self.flags("heard-*")) == 2, 30,
                             "the recovery to end with the pool still full")
        (self.scratch / "collect").touch()
        self.assertEqual(job.wait(60), 0)

        report = json.loads((self.scratch / "report.json").read_text())
        self.assertEqual((report["recoveries"], report["recoveries_over_100ms"]), (1, 1))
        self.assertGreater(report["recovery_ms"]["max"], stuck_ms)
        self.assertGreater(report["quiesced_ms"], stuck_ms)
        self.assertEqual(report["slow_recoveries"][0]["stall"]["machine"], 3)


class Memory(JobTest):
    """2 GiB at a collector that is 3 s late."""

    def flood(self, nodes):
        senders, pool, limit = 15, 64 * MIB, 16 * MIB
        each = 2048 * MIB // RESULT_BYTES // senders + 1
        report = self.run_job("e2e_flood", each, 3, 0, ranks=senders + 1, nodes=nodes)
        self.assert_overflowed(report)
        self.assertGreaterEqual(report["bytes_delivered"], 2048 * MIB)
        self.assertGreater(report["send_copy_peak_bytes"], 0.9 * limit)

        ranks = [json.loads(line) for line in report["output"].splitlines() if line[:1] == "{"]
        self.assertEqual(len(ranks), senders + 1)
        early = sum(rank["bytes_sent_early"] for rank in ranks)
        self.assertLessEqual(early, pool + senders * limit, "senders ran past their limit")
        peak = max(rank["peak_resident_bytes"] for rank in ranks)
        print(f"largest rank {peak / 1e6:.0f} MB, agent {report['agent_peak_rss_bytes'] / 1e6:.0f}"
              f" MB, {early / 1e6:.0f} MB sent before the collector woke")
        if not SANITIZED:
            self.assertLess(peak, 110e6)
            self.assertLess(report["agent_peak_rss_bytes"], 64 * MIB)

    def test_on_one_node(self):
        self.flood(1)

    def test_on_local_nodes(self):
        self.flood(8)
