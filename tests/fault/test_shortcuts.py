"""Datagrams from rank to rank may be lost, altered, forged or blocked, and only cost time."""

import json
import os
import secrets
import subprocess
import time
import unittest
import unittest.mock

import processes
import stranger
from job_test import SANITIZERS, JobTest, sluice_run
from network import Network, address
from recorded_job import FATAL_S, JOIN_PORT, MACHINES, RANKS, NetworkTest

CORES = len(os.sched_getaffinity(0))


def needs_cores(ranks):
    return unittest.skipIf(CORES < ranks, "ranks that share cores do not use shortcuts")


@needs_cores(2)
class OnLoopback(JobTest):
    def test_a_sleeping_rank_is_woken_by_its_datagram(self):
        """If it were not, each of the 400 sums would have to be repeated through the agents."""
        report = self.run_job("partners", "sleepers", ranks=2, nodes=2)
        self.assertGreater(report["shortcut_packets"], 1000)
        self.assertLess(report["shortcut_repeats"], 100)

    def packets_past_the_agents(self, scene, ranks):
        """With a rank on every core, so that no agent has one."""
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, sorted(cores)[:ranks])
        return self.run_job("partners", scene, ranks=ranks, nodes=ranks)["shortcut_packets"]

    @needs_cores(4)
    def test_a_collector_takes_feeders_from_its_agent(self):
        self.assertGreater(self.packets_past_the_agents("feeders", ranks=4), 0)

    @needs_cores(8)
    def test_it_does_so_although_the_agents_have_cores(self):
        report = self.run_job("partners", "feeders", ranks=4, nodes=4)
        self.assertGreater(report["shortcut_packets"], 0)

    @needs_cores(4)
    def test_short_results_stay_with_the_agents(self):
        self.assertEqual(self.packets_past_the_agents("short-feeders", ranks=4), 0)

    def test_they_can_be_switched_off(self):
        self.enterContext(unittest.mock.patch.dict(os.environ, SLUICE_SHORTCUTS="off"))
        self.assertEqual(self.run_job("partners", "none", ranks=2, nodes=2)["shortcut_packets"], 0)

    @unittest.skipIf("thread" in SANITIZERS, "closing what another thread uses is a race by design")
    def test_a_program_replaces_their_descriptors(self):
        report = self.run_job("partners", "descriptors", ranks=2, nodes=2)
        self.assertGreater(report["shortcut_packets"], 0)

    @unittest.skipIf("thread" in SANITIZERS, "the sanitizer's thread might yet call MPI")
    def test_a_deadlock_is_still_noticed(self):
        job = subprocess.run(sluice_run("partners", "deadlock", ranks=2, local_nodes=2,
                                        on_deadlock="abort"), capture_output=True, text=True,
                             timeout=60)
        self.assertIn("sluice: deadlock: ", job.stderr)


@needs_cores(3)
class OnTheNetwork(JobTest):
    MACHINES = 3

    def setUp(self):
        super().setUp()
        self.network = Network(self.MACHINES)

    def start(self, scene):
        environment = {**os.environ, "SLUICE_SECRET": secrets.token_hex(16)}
        with open(self.scratch / "log", "w") as log:
            self.launchers = [
                subprocess.Popen([*self.network.on(machine),
                                  *sluice_run("partners", scene, ranks=self.MACHINES,
                                              nodes=self.MACHINES, node_id=machine, grace=1,
                                              join=f"{address(0)}:{JOIN_PORT}", report="report")],
                                 cwd=self.scratch, env=environment, stdin=subprocess.DEVNULL,
                                 stdout=log, stderr=log) for machine in range(self.MACHINES)]
        self.advance()

    def log(self):
        return (self.scratch / "log").read_text()

    def advance(self, thousands=1):
        """At one repeat for each step, which takes 20 ms, 3,000 steps would not end in time."""
        goal = self.log().count("step") + thousands
        processes.wait_until(lambda: self.log().count("step") >= goal or
                             self.launchers[0].poll() is not None, 40, "more steps")

    def finish(self):
        self.advance(3)
        (self.scratch / "finish").touch()
        self.assertEqual([each.wait(60) for each in self.launchers], [0] * self.MACHINES,
                         self.log()[-2000:])
        return json.loads((self.scratch / "report").read_text())

    def test_a_calm_network_carries_nearly_every_sum(self):
        self.start("sums")
        report = self.finish()
        self.assertGreater(report["shortcut_packets"], report["messages_delivered"] / 2)
        self.assertLess(report["shortcut_repeats"], report["shortcut_packets"] / 10)

    def test_messages_longer_than_the_mtu_travel_in_fragments(self):
        self.start("long-halos")
        report = self.finish()
        self.assertGreater(report["shortcut_packets"] - report["shortcut_repeats"],
                           report["messages_delivered"] / 10)

    def test_fragments_that_arrive_as_one_read_are_told_apart(self):
        self.network.pass_bundles_whole()
        self.test_messages_longer_than_the_mtu_travel_in_fragments()

    def test_a_firewall_blocks_them_from_the_start(self):
        self.network.block_datagrams()
        self.start("mixed")
        self.assertEqual(self.finish()["shortcut_packets"], 0)

    def test_a_firewall_blocks_them_later(self):
        self.start("mixed")
        self.network.block_datagrams()
        self.assertGreater(self.finish()["shortcut_repeats"], 0)
        self.assertGreater(self.network.packets_hit(), 0)

    def test_loss_duplication_reordering_corruption_and_resets(self):
        self.start("mixed")
        self.network.reorder(10, "udp")
        self.network.duplicate(30)
        self.network.lose(10, "udp")
        self.network.corrupt(3, "udp")
        for turn in range(40):
            self.network.reset_connections(turn % self.MACHINES)
            time.sleep(0.1)
        report = self.finish()
        self.assertGreater(report["shortcut_repeats"], 0)
        self.assertGreater(report["reconnects"], 0)

    def test_a_stranger_sends_garbage_replays_and_forgeries(self):
        tap = stranger.Wiretap(["port0"])
        self.start("mixed")
        tap.close()
        self.assertGreater(len(tap.datagrams), 100)
        far_ahead = (1 << 40).to_bytes(8, "little")  # as a serial, it would make true ones stale
        for door in {door for door, _ in tap.datagrams}:
            overheard = [data for target, data in tap.datagrams if target == door][-500:]
            forged = [each for data in overheard
                      for each in (*stranger.forgeries(data), far_ahead + data[8:])]
            self.assertEqual(stranger.throw(door, [*forged, *stranger.garbage()]), b"")
        self.finish()

    def test_a_cut_is_fatal_although_the_links_were_idle(self):
        """A host that stalls for 0.6 s during the cut can fail this test, as it can any fatal cut."""
        self.start("sums")
        deadline = time.monotonic() + 30
        self.network.cut([1], FATAL_S, others=[2])
        self.assertNotIn(0, [each.wait(deadline - time.monotonic()) for each in self.launchers])
        self.assertIn("job-fatal error", self.log())


@needs_cores(RANKS)
class UnderOverflow(NetworkTest):
    def test_every_fault_of_a_datagram_at_peak_traffic(self):
        job = self.busy_job("--step-ms", 1).advance(30)
        self.network.reorder(30, "udp")
        self.network.duplicate(30)
        self.network.lose(30, "udp")
        self.network.corrupt(3, "udp")
        for turn in range(20):
            self.network.reset_connections(turn * 3 % MACHINES)
            job.advance(3)
        self.assertGreater(self.assert_only_delay(job)["shortcut_packets"], 0)
