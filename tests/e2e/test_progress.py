"""Nobody waits for a rank that computes, nobody starves, and waiting is free (P2)."""

import os
import subprocess
import time

import processes
from job_test import KIB, MIB, SANITIZED, JobTest, sluice_run


class Progress(JobTest):
    def run_everywhere(self, case):
        for pool in (256 * KIB, 64 * MIB):
            for nodes in (1, 4):
                with self.subTest(pool=pool, nodes=nodes):
                    self.run_job("e2e_progress", case, pool, ranks=8, nodes=nodes, pool=pool,
                                 seconds=60)

    def test_blocking_sends_return_without_their_receiver(self):
        self.run_everywhere("blocking-sends")

    def test_receiver_computes(self):
        self.run_everywhere("receiver-computes")

    def test_sender_computes(self):
        self.run_everywhere("sender-computes")

    def test_no_sender_starves(self):
        self.run_everywhere("no-sender-starves")


class Idle(JobTest):
    def test_waiting_ranks_and_agents_use_under_one_percent_of_a_core(self):
        self.check_idle(ranks=16, nodes=4)

    def test_also_with_a_rank_on_every_core(self):
        cores = sorted(os.sched_getaffinity(0))[:4]
        self.check_idle(ranks=len(cores), nodes=2, cores=cores)

    def check_idle(self, ranks, nodes, cores=None):
        pool, window = 256 * KIB, 4
        job = subprocess.Popen(
            sluice_run("e2e_progress", "idle", pool, ranks=ranks, local_nodes=nodes, pool=pool),
            cwd=self.scratch, stdin=subprocess.DEVNULL,
            preexec_fn=lambda: os.sched_setaffinity(0, cores or os.sched_getaffinity(0)))
        processes.wait_until((self.scratch / "waiting").exists, 60, "the job to start")
        time.sleep(2)
        pids = [job.pid, *processes.descendants(job.pid)]
        self.assertGreaterEqual(len(pids), ranks + nodes)
        before = [processes.cpu_seconds(pid) for pid in pids]
        time.sleep(window)
        busiest = max(processes.cpu_seconds(pid) - start for pid, start in zip(pids, before))
        (self.scratch / "go").touch()
        self.assertEqual(job.wait(60), 0)
        print(f"the busiest process used {busiest / window:.2%} of a core")
        self.assertLess(busiest / window, 0.05 if SANITIZED else 0.01)


class PendingCollectives(JobTest):
    """Each takes a second or two. At a cost that is quadratic it would take many minutes."""

    def test_200000_on_one_communicator(self):
        self.run_job("e2e_pending_collectives", 200_000, 1, ranks=2)

    def test_100000_on_25000_communicators(self):
        self.run_job("e2e_pending_collectives", 100_000, 25_000, ranks=2)


class SparseGraph(JobTest):
    def test_declaring_a_ring_takes_a_few_messages_for_each_rank(self):
        report = self.run_job("e2e_ring_graph", ranks=150, nodes=3)
        self.assertLess(report["messages_delivered"], 40 * 150)
