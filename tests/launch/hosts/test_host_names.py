"""Machines with names of their own, which may resolve late, to loopback, or to either family."""

import time

import hosted
import network
from harness import LaunchTest, subject
from job_test import HYDRA

MACHINES = range(3)


class HostNames(LaunchTest):
    def setUp(self):
        super().setUp()
        self.network = network.Network(len(MACHINES))
        for machine, holder in enumerate(self.network.holders):
            self.addCleanup(holder.wait)
            self.addCleanup(holder.kill)
            self.name_head(machine)

    def name_head(self, machine, *addresses):
        (self.directory / f"hosts{machine}").write_text(
            "".join(f"{each} head\n" for each in addresses)
        )

    def on(self, machine):
        return (
            *self.network.on(machine),
            "unshare",
            "--mount",
            "sh",
            "-ec",
            f'mount --bind hosts{machine} /etc/hosts; exec "$@"',
            "sh",
        )

    def ip(self, script):
        for machine in MACHINES:
            network.run(
                *self.network.on(machine), "ip", "-batch", "-", script=script.format(machine + 1)
            )

    def add_ipv6(self):
        for machine in MACHINES:
            network.run(
                *self.network.on(machine),
                "sh",
                "-c",
                "echo 0 > /proc/sys/net/ipv6/conf/all/disable_ipv6",
            )
        self.ip("address add fd00::{}/64 dev eth0 nodad\n")

    def leave_only_ipv6(self):
        self.ip("address flush dev eth0\n")
        self.add_ipv6()

    def join(self, *line, places=MACHINES):
        return [
            self.start_node(node, 3, 7000, "-n", 3, *line, host="head", under=self.on(machine))
            for node, machine in enumerate(places)
        ]

    def test_a_name_that_becomes_known_late_is_waited_for(self):
        runs = self.join(subject(), "sum")
        time.sleep(1)
        for machine in MACHINES:
            self.name_head(machine, network.address(0))
        self.assert_sums(runs, 3)

    def test_a_name_that_stays_unknown_is_given_as_the_cause(self):
        host, *guests = self.join("--join-timeout", 1, subject(), "sum")
        self.assert_refused(host, "missing")
        for guest in guests:
            self.assert_refused(guest, "cannot find the host head")

    def test_ipv6_works_where_a_machines_own_name_is_loopback(self):
        self.leave_only_ipv6()
        for machine in MACHINES:
            self.name_head(machine, "fd00::1" if machine else "127.0.1.1")
        self.assert_sums(self.join(subject(), "sum"), 3)
        self.assert_sums(self.join(subject(), "sum", places=(0, 1, 0)), 3)

    def test_a_names_ipv4_address_that_leads_nowhere_is_passed_over(self):
        self.leave_only_ipv6()
        for machine in MACHINES:
            self.name_head(machine, network.address(0), "fd00::1")
        self.assert_sums(self.join(subject(), "sum"), 3)

    def test_where_both_families_work_all_machines_use_ipv4(self):
        self.add_ipv6()
        for machine in MACHINES:
            self.name_head(machine, "fd00::1", network.address(0))
        runs = self.join(subject(), "until", "stop")
        runs[0].wait_ready(1)
        connections = network.run(*self.network.on(1), "ss", "-Htn", "state", "established")
        (self.directory / "stop").touch()
        self.assert_sums(runs, 3)
        self.assertIn(network.address(0), connections)
        self.assertNotIn("fd00", connections)

    def test_an_idle_docker_bridge_does_not_hide_ipv6_under_another_launcher(self):
        self.leave_only_ipv6()
        self.ip("link add docker0 up type bridge\naddress add 172.17.0.1/16 dev docker0\n")
        enter = " ".join(
            f"{m}) exec {' '.join(self.network.on(m))} {subject()} sum;;" for m in MACHINES
        )
        self.assert_sums(
            [
                self.start_command(
                    *HYDRA,
                    "-hosts",
                    "a,b,c",
                    "-n",
                    3,
                    "sh",
                    "-c",
                    f"case $PMI_RANK in {enter} esac",
                    env={**hosted.LIBRARY, "SLUICE_JOIN_TIMEOUT": "20"},
                )
            ],
            3,
        )
