"""The open bugs of a recovery (P3) and of its report. Each test demands what the promise does."""

import subprocess
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from job_test import BUILD, JobTest
from network import Network
from open_bug import open_bug
from puppet_job import PuppetJob
from traffic_job import follow, holds_within

FAULT_S = 4
BURSTS_TO_OVERFLOW = 8  # of one machine alone


class Simulated(JobTest):
    @open_bug("two-fences-on-a-slow-network", "two fences were named")
    def test_a_recovery_names_one_fence_under_congestion(self):
        run = subprocess.run([BUILD / "tests" / "simulator", "--only-congestion", "--seeds", "400",
                              "--jobs", "1", "--marks"], capture_output=True, text=True)
        [mark] = [line for line in run.stdout.splitlines() if "kept both roots' decisions" in line]
        self.assertIn("NEVER REACHED", mark, "two fences were named")


class RecoveryTest(JobTest):
    """Eight machines. The roots are 0 and 4, and the collector is on 7."""

    def setUp(self):
        super().setUp()
        self.network = self.make_network()
        self.job = PuppetJob(self.scratch, 8, self.network)

    def make_network(self):
        return Network(8)

    def let_the_collector_overflow_itself(self):
        self.job.pair(self.job.collector)[0].bursts_ordered = BURSTS_TO_OVERFLOW

    def finish(self):
        """Returns the report of the first recovery."""
        job = self.job
        for _ in range(job.pair(job.collector)[0].bursts_ordered - job.bursts):
            job.order_burst()
        job.await_collection(job.machines, time.monotonic() + 120)
        codes, report = job.finish()
        self.assertFalse(any(codes), job.output())
        return min(report["latest_recoveries"], key=lambda each: each["began_ms"])


class Recovery(RecoveryTest):
    def overflow_while_paused(self, machines):
        self.job.signal(machines, SIGSTOP)
        self.let_the_collector_overflow_itself()
        time.sleep(FAULT_S)
        self.job.signal(machines, SIGCONT)
        # A busy host can take more than the promised 100 ms by itself.
        self.assertLess(self.finish()["total_ms"], FAULT_S * 1000 / 2, "the recovery waited")

    @open_bug("recovery-waits-for-paused-machines", "the recovery waited")
    def test_does_not_wait_for_two_idle_machines_that_are_paused(self):
        self.overflow_while_paused([3, 5])

    @open_bug("recovery-waits-for-paused-machines", "the recovery waited")
    def test_does_not_wait_for_two_roots_that_are_paused(self):
        self.overflow_while_paused([0, 4])

    @open_bug("recovery-resumes-undrained", "traffic restarted")
    def test_does_not_resume_while_messages_are_in_flight(self):
        job = self.job
        self.network.cut([5], FAULT_S + 2)
        job.order_burst(head_start=[5])
        has_resumed = holds_within(lambda: all(map(job.is_collected, job.machines - {5})), FAULT_S)
        is_in_flight = not job.is_collected(5)
        self.finish()
        self.assertFalse(has_resumed and is_in_flight,
                         "traffic restarted before the network was drained")


class StandingClock(RecoveryTest):
    """libfaketime sets the collector's clocks back by as long as it is stopped."""

    def make_network(self):
        (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        self.offset = self.scratch / "offset"
        self.offset.write_text("+0\n")
        faked = ["env", f"LD_PRELOAD={library}", "FAKETIME_NO_CACHE=1",
                 "FAKETIME_DONT_FAKE_MONOTONIC=0", f"FAKETIME_TIMESTAMP_FILE={self.offset}"]
        network = Network(8)
        network.on = lambda machine: Network.on(network, machine) + faked * (machine == 7)
        return network

    @open_bug("standing-clock-shortens-a-recovery", "the time is too low")
    def test_counts_the_time_for_which_the_collectors_machine_is_suspended(self):
        for name in ("faketime_shm", "sem.faketime_sem"):
            left = Path(f"/dev/shm/{name}_{self.job.launchers[7].pid}")
            self.addCleanup(left.unlink, missing_ok=True)
        self.network.cut([7], FAULT_S + 1)  # holds the alert back
        self.let_the_collector_overflow_itself()
        time.sleep(0.5)
        self.job.signal([7], SIGSTOP)
        time.sleep(FAULT_S)
        self.offset.write_text(f"-{FAULT_S}\n")
        self.job.signal([7], SIGCONT)
        self.assertGreater(self.finish()["total_ms"], FAULT_S * 1000, "the time is too low")


class LongTiming(RecoveryTest):
    """It needs a quiet host, so only `make test-verdict` runs it."""

    def test_counts_a_short_cut_that_a_freeze_follows(self):
        self.network.cut([5], 0.4)
        follow((0, self.let_the_collector_overflow_itself),
               (0.22, lambda: self.job.signal([5], SIGSTOP)),
               (1.7, lambda: self.job.signal([5], SIGCONT)))
        time.sleep(1)
        self.assertGreater(self.finish()["total_ms"], 150, "the time is too low")
