"""Machines with two networks: namespaces that reach each other on eth0, and on ib0."""

import os
import signal
import time

import hosted
import network
import processes
from harness import LaunchTest, subject
from job_test import HYDRA

MACHINES = range(3)
MESSAGES = 50 * 8000  # the bytes that `subject overflow` sends from each rank to rank 0


class Interfaces(LaunchTest):
    def setUp(self):
        super().setUp()
        self.network = network.Network(len(MACHINES))
        network.run("ip", "link", "add", "fabric", "up", "type", "bridge")
        for machine, holder in zip(MACHINES, self.network.holders):
            self.addCleanup(holder.wait)
            self.addCleanup(holder.kill)
            network.run("ip", "-batch", "-", script=f"link add cable{machine} type veth peer name "
                        f"ib0 netns {holder.pid}\nlink set cable{machine} master fabric up\n")
            self.ip(machine, f"address add 198.51.100.{machine + 1}/24 dev ib0\nlink set ib0 up\n")

    def ip(self, machine, script):
        network.run(*self.network.on(machine), "ip", "-batch", "-", script=script)

    def received(self, interface):
        table = network.run(*self.network.on(0), "cat", "/proc/net/dev")
        return next(int(row.split()[1]) for row in table.splitlines() if f" {interface}:" in row)

    def join(self, host, *options):
        return [self.start_node(machine, len(MACHINES), 7000, "-n", 3, *options, subject(), "overflow",
                                host=host, under=self.network.on(machine)) for machine in MACHINES]

    def hydra(self, **variables):
        enter = " ".join(f"{m}) exec {' '.join(self.network.on(m))} {subject()} overflow;;"
                         for m in MACHINES)
        return self.start_command(*HYDRA, "-hosts", "a,b,c", "-n", 3,
                                  "sh", "-c", f"case $PMI_RANK in {enter} esac",
                                  env={**hosted.LIBRARY, **variables})

    def assert_carried_by(self, used, unused, *runs):
        self.assert_succeeds(*runs)
        self.assertGreater(self.received(used), 2 * MESSAGES)
        self.assertLess(self.received(unused), MESSAGES / 10)

    def test_the_default_is_the_interface_that_reaches_the_join_address(self):
        self.assert_carried_by("ib0", "eth0", *self.join("198.51.100.1"))

    def test_a_chosen_interface_carries_the_traffic(self):
        self.assert_carried_by("ib0", "eth0", *self.join(network.address(0), "--interface", "ib0"))

    def test_a_chosen_interface_under_another_launcher(self):
        self.assert_carried_by("ib0", "eth0", self.hydra(SLUICE_INTERFACE="ib0"))

    def test_under_another_launcher_an_address_that_leads_nowhere_is_passed_over(self):
        self.ip(0, "address flush dev eth0\naddress add 203.0.113.1/24 dev eth0\n")
        self.assert_carried_by("ib0", "eth0", self.hydra())

    def test_a_machine_that_cannot_join_under_another_launcher_is_named(self):
        network.run("ip", "link", "set", "cable2", "nomaster")
        run = self.hydra(SLUICE_INTERFACE="ib0", SLUICE_JOIN_TIMEOUT="3")
        hosted.Hosted.assert_one_line(self, run, "machine 2", "SLUICE_INTERFACE")

    def test_an_unknown_interface_is_refused(self):
        for run in self.join(network.address(0), "--interface", "ib7"):
            self.assert_refused(run, "ib7", "eth0, ib0")

    def test_an_unreachable_peer_fails_the_start_and_is_named(self):
        self.ip(1, "route add blackhole 198.51.100.3\n")
        for run in self.join(network.address(0), "--interface", "ib0", "--join-timeout", 10):
            self.assert_fatal(run, "machine 1 (", "machine 2 (", "could not be reached")

    def hold_the_start_up(self):
        """Returns the machines once the join is over. Machine 2's links cannot come up."""
        network.run("ip", "link", "set", "cable2", "nomaster")
        runs = self.join(network.address(0), "--interface", "ib0")
        processes.wait_until(lambda: list(self.processes().values()).count("subject") == len(runs),
                             30, "the join to end")
        return runs

    def lose_before_the_links_are_up(self, machine):
        survivors = self.hold_the_start_up()
        os.kill(survivors.pop(machine).pid, signal.SIGKILL)
        try:
            processes.wait_until(lambda: all(f"job-fatal error: machine {machine} " in run.err for run in survivors),
                                 30, "the survivors' error", every=0.2)
        finally:
            self.kill_what_is_left()

    def test_a_machine_that_is_lost_before_its_first_link_is_named_in_time(self):
        self.lose_before_the_links_are_up(2)

    def test_a_machine_without_links_learns_in_time_that_machine_zero_is_lost(self):
        self.lose_before_the_links_are_up(0)

    def test_a_slow_start_survives_two_short_cuts_of_the_joins_network(self):
        runs = self.hold_the_start_up()
        time.sleep(7)
        for _ in range(2):
            self.network.cut([2], 9.5)
            time.sleep(9.6)
        time.sleep(7)
        network.run("ip", "link", "set", "cable2", "master", "fabric")
        self.assertEqual([run.code for run in runs], [0] * 3, runs[0].err)
