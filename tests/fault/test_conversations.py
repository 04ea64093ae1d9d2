"""Ranks that answer each other send every packet on their own connection. Its faults only cost time."""

import subprocess
import time
import unittest

from job_test import SANITIZERS, JobTest, sluice_run
from recorded_job import FATAL_S
from test_lanes import ThreeMachines, needs_cores


@needs_cores(2)
class OnLoopback(JobTest):
    def packets_on_connections(self, scene):
        return self.run_job("partners", scene, ranks=2, nodes=2)["connection_packets"]

    def test_a_sleeping_rank_is_woken(self):
        self.assertGreater(self.packets_on_connections("sleepers"), 1000)

    def test_a_row_of_sends_arrives_while_its_sender_computes(self):
        self.assertGreater(self.packets_on_connections("rows"), 1000)

    @unittest.skipIf("thread" in SANITIZERS, "closing what another thread uses is a race by design")
    def test_a_program_replaces_the_descriptors(self):
        self.assertGreater(self.packets_on_connections("descriptors"), 0)

    @unittest.skipIf("thread" in SANITIZERS, "the sanitizer's thread might yet call MPI")
    def test_a_deadlock_is_still_noticed(self):
        command = sluice_run("partners", "deadlock", ranks=2, local_nodes=2, on_deadlock="abort")
        job = subprocess.run(command, capture_output=True, text=True, timeout=60)
        self.assertIn("sluice: deadlock: ", job.stderr)


@needs_cores(3)
class OnTheNetwork(ThreeMachines):
    def test_a_calm_network_carries_nearly_every_message(self):
        self.start("long-halos")
        report = self.finish()
        self.assertGreater(report["connection_packets"], report["messages_delivered"] / 2)

    def test_a_firewall_silences_them(self):
        self.start("mixed")
        self.network.drop_ranks_dials()
        for machine in range(self.MACHINES):
            ports = set(self.network.connections_of(machine, "partners"))
            if dialled := ports - set(self.network.listening_ports(machine)):
                self.network.silence_connections(machine, dialled)
        self.assertGreater(self.finish()["connection_packets"], 0)
        self.assertGreater(self.network.packets_hit(), 0)

    def test_reordering_corruption_and_resets(self):
        self.start("mixed")
        self.network.reorder(10)
        self.network.corrupt(1)
        for turn in range(20):
            self.network.reset_connections(turn % self.MACHINES)
            time.sleep(0.1)
        self.assertGreater(self.finish()["connection_packets"], 0)

    def test_a_cut_is_fatal_although_the_links_were_idle(self):
        self.start("sums")
        deadline = time.monotonic() + 30
        self.network.cut([1], FATAL_S, others=[2])
        self.assertNotIn(0, [each.wait(deadline - time.monotonic()) for each in self.launchers])
        self.assertIn("job-fatal error", self.log())
