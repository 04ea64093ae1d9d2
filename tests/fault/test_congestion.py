"""P6 on a congested network: two racks of four machines, and a slow cable with a short queue."""

import json
import time
from signal import SIGKILL, SIGSTOP

import processes
from check_record import Fault
from job_test import KIB, MIB
from network import Network
from recorded_job import (FATAL_S, FOR_GOOD_S, MACHINES, ONLY_DELAY_S, POOL, FaultTest, NetworkTest,
                          machine_named, ranks_of, stop_for, strike)

FAR_RACK = [4, 5, 6, 7]
MACHINE, RANK = 5, 16  # a machine of the far rack, and one of its working ranks
EVERYONE = range(MACHINES)
OTHERS = [machine for machine in EVERYONE if machine != MACHINE]
CROSSING_LINKS, CROSSING_PAIRS = 4 * 4, 8 * 8  # of machines, and of working ranks

# Each link gets about the share that it has when 32 machines share 20 Mbit/s and a queue of 200 KB.
MBIT, QUEUE_BYTES, QUEUE_PACKETS = 1, 12_000, 16
BURST_STEP = 10
ROOMY_POOL = 64 * MIB  # it holds the whole burst, so no recovery keeps any of it out of the links
SHORT_BURST_KIB, LONG_BURST_KIB = 30, 480  # the cable needs 16 s for one, and 4 minutes for the other


class CongestionTest(FaultTest):
    def setUp(self):
        super().setUp()
        self.network = Network(MACHINES, far_rack=FAR_RACK)

    def congested_job(self, burst_kib=LONG_BURST_KIB, pool=ROOMY_POOL, queue_packets=None):
        """Returns once a burst of everyone to everyone has overrun the cable's queue for a while."""
        self.traffic = ("--burst-kib", burst_kib)
        job = self.job(network=self.network, pool=pool)
        (job.folder / "hold").touch()
        job.start()
        processes.wait_until(lambda: job.steps() == BURST_STEP, 60, "the steps before the burst")
        job.advance(0)  # which notes the job's processes
        self.network.throttle(MBIT, QUEUE_BYTES, queue_packets)
        self.dials_before = self.dials()
        (job.folder / "hold").unlink()
        self.carry(job, seconds=3)
        self.assertTrue(all(way["drops"] for way in self.network.bottleneck()), "no congestion")
        return job

    def dials(self):
        return self.network.kernel_count("Tcp", "ActiveOpens")

    def carry(self, job, seconds):
        """Waits until the cable has done so many seconds' work, each way."""
        goals = [way["bytes"] + seconds * MBIT * 1e6 / 8 for way in self.network.bottleneck()]

        def carried():
            if any(launcher.poll() is not None for launcher in job.launchers.values()):
                raise AssertionError(f"the job ended by itself\n{job.logs()}")
            return all(way["bytes"] >= goal for way, goal in zip(self.network.bottleneck(), goals))

        processes.wait_until(carried, 60, "traffic on the cable", every=0.25)

    def end_congestion(self):
        self.network.throttle(10_000, 16 * MIB, queue_packets=10_000)


class OnlyDelay(CongestionTest):
    def assert_ends_well(self, job):
        """Once the cable is fast again. Returns the job's report."""
        self.end_congestion()
        if job.options["pool"] == POOL:
            return self.assert_only_delay(job)
        job.advance()
        (job.folder / "finish").touch()
        codes = [launcher.wait(60) for launcher in job.launchers.values()]
        self.assertFalse(any(codes), f"exit codes {codes}\n{job.logs()}")
        self._check(job, Fault("delay"))
        return json.loads((job.folder / "report-0.json").read_text())

    def endure(self, **conditions):
        """The whole burst must cross the slow cable, mostly on the connections that it began on."""
        job = self.congested_job(SHORT_BURST_KIB, **conditions)
        job.advance(1, seconds=150)
        dials, ways = self.dials() - self.dials_before, self.network.bottleneck()
        reconnects = self.assert_ends_well(job)["reconnects"]
        print(f"{reconnects} reconnects and {dials} dials; the cable: {ways}")
        self.assertGreater(min(way["bytes"] for way in ways), CROSSING_PAIRS * SHORT_BURST_KIB * KIB)
        self.assertLessEqual(reconnects, 2 * CROSSING_LINKS)
        self.assertLessEqual(dials, 8 * CROSSING_LINKS)

    def test_congestion(self):
        self.endure()

    def test_congestion_while_pools_overflow(self):
        self.endure(pool=POOL)

    def test_congestion_without_datagrams(self):
        self.network.block_datagrams()
        self.endure()

    def test_congestion_that_drops_short_packets_too(self):
        self.endure(queue_packets=QUEUE_PACKETS)

    def outlast(self, job):
        """The congestion goes on for long enough that a link which stayed silent would be fatal."""
        self.carry(job, seconds=5)
        self.assertEqual(job.steps(), BURST_STEP, "the burst was too short")
        self.assert_ends_well(job)

    def test_cut(self):
        job = self.congested_job()
        self.network.cut([MACHINE], ONLY_DELAY_S)
        time.sleep(ONLY_DELAY_S)
        self.outlast(job)

    def test_machine_stopped(self):
        job = self.congested_job()
        stop_for(job.machine_pids(MACHINE), ONLY_DELAY_S)
        self.outlast(job)


class Fatal(CongestionTest):
    """The news must not wait behind the burst. Nor may the burst, which a dead machine's kernel goes
    on sending, pass for a sign of life."""

    def kill_rank(self, job):
        at = strike(job.rank_pids([RANK]), SIGKILL)
        self.assert_fatal(job, at, [RANK], rf"[Rr]ank {RANK}\b", EVERYONE)

    def test_rank_killed(self):
        self.kill_rank(self.congested_job())

    def test_rank_killed_while_pools_overflow(self):
        self.kill_rank(self.congested_job(pool=POOL))

    def test_rank_killed_without_datagrams(self):
        self.network.block_datagrams()
        self.kill_rank(self.congested_job())

    def strike_machine(self, number):
        job = self.congested_job()
        at = strike(job.machine_pids(MACHINE), number)
        self.assert_fatal(job, at, ranks_of(MACHINE), machine_named(MACHINE), OTHERS)

    def test_machine_killed(self):
        self.strike_machine(SIGKILL)

    def test_machine_killed_without_datagrams(self):
        self.network.block_datagrams()
        self.strike_machine(SIGKILL)

    def test_machine_stopped_too_long(self):
        job = self.congested_job()
        at = time.time()
        stop_for(job.machine_pids(MACHINE), FATAL_S)
        self.assert_fatal(job, at, [], machine_named(MACHINE), OTHERS)

    def test_machine_stopped_for_good(self):
        self.strike_machine(SIGSTOP)

    def cut(self, side, seconds):
        """Nobody dies, so every rank on both sides must be told."""
        job = self.congested_job()
        at = time.time()
        self.network.cut(side, seconds)
        self.assert_fatal(job, at, [], machine_named(*side), EVERYONE)

    def test_cut_too_long(self):
        self.cut([MACHINE], FATAL_S)

    def test_cut_for_good(self):
        self.cut([MACHINE], FOR_GOOD_S)

    def test_long_packets_dropped_for_good(self):
        job = self.congested_job()
        at = time.time()
        self.network.drop_long_packets(FOR_GOOD_S)
        self.assert_fatal(job, at, [], machine_named(r"\d+"), EVERYONE)


class NoDataPasses(NetworkTest):
    """Patience with a slow path must not extend to one on which only signs of life get through."""

    def assert_fault_is_fatal(self, fault):
        job = self.busy_job()
        at = time.time()
        fault()
        self.assert_fatal(job, at, [], machine_named(r"\d+"), EVERYONE)

    def test_long_tcp_packets_dropped(self):
        self.assert_fault_is_fatal(lambda: self.network.drop_long_packets(FOR_GOOD_S, "tcp"))

    def test_long_packets_dropped_without_datagrams(self):
        self.network.block_datagrams()
        self.assert_fault_is_fatal(lambda: self.network.drop_long_packets(FOR_GOOD_S))

    def test_only_datagrams_pass(self):
        self.assert_fault_is_fatal(self.network.block_tcp)
