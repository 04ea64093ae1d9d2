"""Faults at a job's very start or end, and faults that take Sluice's own processes with them."""

import os
import signal
import time
import unittest
from pathlib import Path

import network
import processes
import ssh_hosts
from harness import LaunchTest, subject, wait_until
from job_test import SLUICE
from open_bug import open_bug

HAS_TETHERS = tuple(map(int, os.uname().release.split("-")[0].split(".")[:2])) >= (5, 6)
# The first attempt's ranks outlast any failure. The second attempt's finish at once.
STUBBORN_AT_FIRST = ("--grace", 600, "sh", "-c",
                     '[ $SLUICE_ATTEMPT = 0 ] && exec "$0" stubborn; "$0" sum')
CUT_OFF = """table inet cut { chain input { type filter hook input priority 0; drop; };
                             chain output { type filter hook output priority 0; drop; }; }"""
ONLY_PORT_7000 = """table inet cold { chain output {
    type filter hook output priority 0; tcp dport != 7000 drop; }; }"""


def only_pid(found, name):
    pid, = (pid for pid, each in found.items() if each == name)
    return pid


def signals_its_owner(fdinfo):
    try:
        return bool(int(fdinfo.read_text().split("flags:")[1].split()[0], 8) & os.O_ASYNC)
    except OSError:  # it has just been closed
        return False


class OverSsh(ssh_hosts.SshTest):
    def run_until_stop(self, *options):
        run = self.spread("-n", 3, *options, subject(), "until", "stop")
        run.wait_ready(3)
        return run

    def test_the_front_ends_soon_when_every_process_of_every_host_is_killed(self):
        run = self.run_until_stop()
        processes.send_signal(set().union(*map(self.freeze, range(3))), signal.SIGKILL)
        self.assert_fatal(run, "was silent", code=75)
        self.assertEqual([lost["machine"] for lost in self.report()["lost_machines"]], [0, 1, 2])

    def test_a_front_that_has_lost_its_logins_still_outlasts_a_long_cut(self):
        run = self.run_until_stop()
        network.run("nft", "-f", "-", script=CUT_OFF)
        processes.send_signal([pid for pid, name in self.processes().items() if name == "ssh"],
                              signal.SIGKILL)
        wait_until(lambda: "sluice: " in run.err, "a line")
        network.run("nft", "delete", "table", "inet", "cut")
        (self.directory / "stop").touch()
        self.assert_late_sums([run], 3)

    @open_bug("restarts-at-the-edges", "timed out")
    def test_the_front_ends_soon_when_every_host_loses_power(self):
        run = self.run_until_stop()
        # A pulled port still carries packets to the bridge's host.
        network.run("nft", "-f", "-", script=CUT_OFF)
        for host in range(3):
            self.power_off(host)
        try:
            self.assertEqual(run.process.wait(35), 75)
        finally:
            self.kill_what_is_left()

    @open_bug("restarts-at-the-edges", "in vain for the keeper")
    def test_a_keeper_that_is_cut_off_for_good_leaves_soon(self):
        run = self.run_until_stop()
        self.plug(1, "out")
        self.assertEqual(run.code, 75)
        try:
            processes.wait_until(lambda: not self.processes_on(1), 20, "the keeper")
        finally:
            self.kill_what_is_left()

    def test_a_keeper_that_wakes_after_the_end_leaves_the_fronts_report(self):
        run = self.run_until_stop()
        keeper = only_pid(self.processes_on(0), "sluice-keeper")
        os.kill(keeper, signal.SIGSTOP)
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 75)
        os.kill(keeper, signal.SIGCONT)
        wait_until(lambda: not self.processes(), "the keeper")
        self.assertEqual(self.report()["exit_code"], 75)

    def test_the_machine_whose_cut_has_healed_is_the_lost_one(self):
        run = self.run_until_stop()
        self.plug(0, "out")
        time.sleep(15)
        self.plug(0, "in")
        self.assertEqual(run.code, 75)
        self.assertEqual([lost["machine"] for lost in self.report()["lost_machines"]], [0], run.err)

    @unittest.skipUnless(HAS_TETHERS, "needs Linux 5.6")
    def test_stopped_ranks_die_with_the_last_of_sluice_on_their_host(self):
        run = self.spread("-n", 1, "--restarts", 1, "--spares", 2, *STUBBORN_AT_FIRST, subject())
        old_rank = run.wait_ready(1)[0][0]
        found = self.processes_on(0)
        self.freeze(0)
        processes.send_signal([pid for pid, name in found.items() if name.startswith("sluice")],
                              signal.SIGKILL)
        try:
            wait_until(lambda: "restart 1" in run.err, "the restart")
            self.assertFalse(processes.is_alive(old_rank))
            self.assertEqual(run.code, 0, run.err)
        finally:
            self.kill_what_is_left()  # such as the rank's detached helper


class UnderJoin(ssh_hosts.HostsTest):
    def start_hosts(self, *arguments):
        return [self.start_node(host, 3, 7000, "-n", 3, "--restarts", 1, "--report", "report",
                                *arguments, host=network.address(0), under=self.network.on(host))
                for host in range(3)]

    def run_until_stop(self):
        runs = self.start_hosts(subject(), "until", "stop")
        for run in runs:
            run.wait_ready(1)
        return runs

    def test_a_keeper_that_is_stopped_while_the_job_finishes_shares_its_success(self):
        runs = self.run_until_stop()
        os.kill(runs[0].pid, signal.SIGSTOP)
        (self.directory / "stop").touch()
        time.sleep(28)
        os.kill(runs[0].pid, signal.SIGCONT)
        self.assert_late_sums(runs, 3)
        self.assertEqual(self.report()["exit_code"], 0)

    def test_the_machine_whose_cut_has_healed_is_the_lost_one(self):
        runs = self.run_until_stop()
        self.plug(0, "out")
        time.sleep(15)
        self.plug(0, "in")
        wait_until(lambda: "restart 1" in runs[0].err, "the restart")
        (self.directory / "stop").touch()
        self.assertEqual([run.code for run in runs], [0] * 3)
        self.assertEqual([lost["machine"] for lost in self.report()["lost_machines"]], [0])

    def test_no_rank_starts_before_the_links_are_up(self):
        """Until then a cut takes minutes to end a machine's ranks. Keepers use only port 7000."""
        network.run(*self.network.on(2), "nft", "-f", "-", script=ONLY_PORT_7000)
        runs = self.start_hosts("sh", "-c", f"echo started; exec {subject()} sum")
        wait_until(lambda: list(self.processes().values()).count("sluice-agent") == 3, "the agents")
        time.sleep(2)
        early = [run.out for run in runs]
        network.run(*self.network.on(2), "nft", "delete", "table", "inet", "cold")
        self.assert_late_sums(runs, 3)
        self.assertEqual(early, [""] * 3)


class OnOneHost(LaunchTest):
    def test_the_hangup_of_an_agent_whose_keeper_has_died_is_a_loss(self):
        """The kernel sends it to a stopped group that has lost its last parent in the session."""
        run = self.start("-n", 2, "--local-nodes", 2, "--restarts", 1, "--spares", 1,
                         subject(), "until", "stop")
        agent = run.wait_ready(2)[1][1]
        keeper = processes.Pid(processes.status(agent)["PPid"])
        processes.send_signal([run.pid, agent], signal.SIGSTOP)
        wait_until(lambda: processes.status(agent)["State"][0] == "T", "the agent to stop")
        # First, so that the agent reads of it before it finds its keeper's socket closed.
        processes.send_signal([agent], signal.SIGHUP)
        os.kill(keeper, signal.SIGKILL)
        wait_until(lambda: not processes.is_alive(keeper), "the keeper")
        processes.send_signal([agent], signal.SIGCONT)
        time.sleep(1)  # the other machine hears the agent's verdict before the front has its own
        os.kill(run.pid, signal.SIGCONT)
        wait_until(lambda: "restart 1" in run.err or run.process.poll(), "the restart")
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0, run.err)

    def test_ranks_have_no_tether_on_a_kernel_that_would_pull_it_when_a_rank_exits(self):
        for under, expected in ((), HAS_TETHERS), (("setarch", "--uname-2.6"), False):
            run = self.start_command(*under, SLUICE, "run", "-n", 1, "--restarts", 1,
                                     subject(), "until", "stop")
            rank = run.wait_ready(1)[0][0]
            is_tethered = any(map(signals_its_owner, Path(f"/proc/{rank}/fdinfo").iterdir()))
            (self.directory / "stop").touch()
            self.assert_succeeds(run)
            (self.directory / "stop").unlink()
            self.assertEqual(is_tethered, expected)
