"""The faults of the other modules, while most bytes travel on the ranks' own connections."""

import json
import os
import secrets
import subprocess
import time
from signal import SIGKILL

import processes
import stranger
from job_test import SLUICE, JobTest, sluice_run
from network import Network, address
from recorded_job import (CLIENT, DEEP, FATAL_S, JOIN_PORT, MACHINES, ONLY_DELAY_S, NetworkTest,
                          machine_named, stop_for, strike)
from test_lanes import needs_cores

MACHINE, RANK = 5, 15  # the rank's left neighbour is on another machine


class LargeHalos(NetworkTest):
    traffic = ("--halo-kib", 300)  # two frames each

    def connections(self, machine):
        return self.network.connections_of(machine, CLIENT[:15])

    def busy_job(self, *arguments, **options):
        job = super().busy_job(*arguments, **options)
        self.assertTrue(self.connections(MACHINE), "the ranks have no connections")
        return job

    def assert_only_delay(self, job, connections_lost=0):
        report = super().assert_only_delay(job)
        print(report["bulk_bytes"], report["bulk_connections_lost"], "connections were lost")
        self.assertGreater(report["bulk_bytes"]["tcp"], 0)
        self.assertGreaterEqual(report["bulk_connections_lost"], connections_lost)
        return report


class OnlyDelay(LargeHalos):
    def test_resets(self):
        job = self.busy_job("--step-ms", 1)
        for turn in range(100):
            self.network.reset_connections(turn * 3 % MACHINES)
            time.sleep(0.03)
        self.assert_only_delay(job, connections_lost=1)

    def test_corruption(self):
        job = self.busy_job()
        self.network.corrupt(1)
        time.sleep(8)
        self.assert_only_delay(job, connections_lost=5)

    def test_all_at_once_at_peak_traffic(self):
        job = self.busy_job("--step-ms", 1, **DEEP)
        self.network.lose(3)
        self.network.duplicate(10)
        self.network.corrupt(1)
        for turn in range(5):
            self.network.reset_connections(turn * 3 % MACHINES)
            self.network.cut([turn * 5 % MACHINES], 0.1)
            job.advance(2)
        self.assert_only_delay(job, connections_lost=1)

    def test_cut(self):
        job = self.busy_job("--step-ms", 1)
        self.network.cut([MACHINE], ONLY_DELAY_S)
        time.sleep(ONLY_DELAY_S)
        self.assert_only_delay(job)

    def test_only_the_ranks_connections_fall_silent(self):
        """The links work, so the job does not fail, and a strict recovery may not fence the path."""
        job = self.busy_job("--step-ms", 1, recovery="strict")
        for machine in range(MACHINES):
            listening = self.network.listening_ports(machine)
            dialled = [port for port in self.connections(machine) if port not in listening]
            self.network.silence_connections(machine, dialled)
        job.advance(20)
        self.assertGreater(self.assert_only_delay(job, connections_lost=1)["bulk_bytes"]["agent"], 0)

    def test_rank_and_agent_paused(self):
        job = self.busy_job("--step-ms", 1)
        for length in (0.03, 0.3, 2):
            stop_for([job.agent_pid(MACHINE)], length)
            job.advance(2)
            stop_for(job.rank_pids([RANK]), length)
            job.advance(2)
        stop_for(job.rank_pids([RANK]), ONLY_DELAY_S)
        self.assert_only_delay(job)

    def test_replayed_and_forged_handshakes(self):
        tap = stranger.Wiretap([f"port{MACHINE}"])
        job = self.busy_job()
        tap.close()
        openings = [each for each in tap.openings() if each[1].startswith(b"sluiceR1")]
        self.assertGreaterEqual(len(openings), 2)
        for door, opening in openings:
            self.network.reset_connections(MACHINE)
            for data in [*stranger.forgeries(opening), opening[:96]]:
                self.assertLessEqual(len(stranger.say(door, data)), 96, "told a stranger too much")
            self.assertEqual(len(stranger.replay(door, opening[:96], opening[96:])), 96)
        door, opening = openings[0]
        crowd = [stranger.call_and_say(door, opening[:96]) for _ in range(400)]
        job.advance()
        for connection in crowd:
            connection.close()
        self.assert_only_delay(job)


class Pushed(OnlyDelay):
    """These sends are done before their data has arrived, so only a copy can make up for a loss."""

    traffic = ("--halo-kib", 200)

    def test_corruption(self):
        super().test_corruption()

    def test_all_at_once_at_peak_traffic(self):
        super().test_all_at_once_at_peak_traffic()

    def test_only_the_ranks_connections_fall_silent(self):
        super().test_only_the_ranks_connections_fall_silent()

    def test_rank_and_agent_paused(self):
        super().test_rank_and_agent_paused()


class BehindAFirewall(JobTest):
    """The scenes are in tests/e2e/programs/connections.cpp. Each machine has one rank."""

    def start(self, scene, **variables):
        environment = {**os.environ, "SLUICE_SECRET": secrets.token_hex(16), **variables}
        machines = len(self.network.machines)
        self.launchers = [
            subprocess.Popen([*self.network.on(machine),
                              *sluice_run("e2e_connections", scene, ranks=machines, nodes=machines,
                                          node_id=machine, join=f"{address(0)}:{JOIN_PORT}",
                                          report="report")],
                             cwd=self.scratch, env=environment, stdin=subprocess.DEVNULL)
            for machine in self.network.machines]

    def finish(self):
        self.assertEqual({each.wait(60) for each in self.launchers}, {0})
        self.assertGreater(self.network.packets_hit(), 0)
        return json.loads((self.scratch / "report").read_text())

    def test_new_partners_do_not_wait_for_dials_that_are_dropped(self):
        """Waiting for a dial would add a second to every one of the five steps."""
        self.network = Network(6, mtu=60_000)
        self.network.drop_ranks_dials()
        self.start("changing-partners")
        self.assertEqual(self.finish()["bulk_bytes"]["tcp"], 0)
        self.assertLess(float((self.scratch / "fastest").read_text()), 0.9)

    def test_sluice_check_fails_if_only_one_direction_can_connect(self):
        self.network = Network(2, mtu=60_000)
        self.network.drop_ranks_dials_from(1)
        environment = {**os.environ, "SLUICE_SECRET": secrets.token_hex(16)}
        first, second = [
            subprocess.Popen([*self.network.on(machine), SLUICE, "check", "--node-id", str(machine),
                              "--join", f"{address(0)}:{JOIN_PORT}"],
                             env=environment, text=True, stdin=subprocess.DEVNULL,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            for machine in self.network.machines]
        second.communicate(timeout=120)
        output, _ = first.communicate(timeout=120)
        self.assertEqual((first.returncode, second.returncode), (1, 1))
        self.assertRegex(output, "Every byte was right.*\nsluice: .*firewall")

    def test_a_forgotten_connection_is_closed_before_a_message_needs_it(self):
        self.forget_connections("idle", SLUICE_LANES="off")

    @needs_cores(2)
    def test_a_connection_that_is_forgotten_with_a_lane_is_closed_before_a_message_needs_it(self):
        self.assertGreater(self.forget_connections("idle-with-lanes")["lanes_closed"], 0)

    def forget_connections(self, scene, **variables):
        self.network = Network(2, mtu=60_000)
        self.start(scene, **variables)
        processes.wait_until(lambda: len(list(self.scratch.glob("idle-*"))) == 2, 60, "both ranks")
        for machine in self.network.machines:
            listening = self.network.listening_ports(machine)
            ports = self.network.connections_of(machine, "e2e_connections")
            self.network.silence_connections(machine, set(ports) - set(listening))
        (self.scratch / "go").touch()
        report = self.finish()
        self.assertEqual(report["bulk_connections_lost"], 0, "a message stalled on one")
        self.assertGreaterEqual(report["bulk_bytes"]["tcp"], 2 * 3_000_001)
        return report


class Fatal(LargeHalos):
    def test_rank_killed(self):
        job = self.busy_job("--step-ms", 1)
        self.network.corrupt(1)
        at = strike(job.rank_pids([RANK]), SIGKILL)
        self.assert_fatal(job, at, [RANK], rf"[Rr]ank {RANK}\b", range(MACHINES))

    def test_agent_killed(self):
        """Its ranks' connections still work, but they must not go on without it."""
        job = self.busy_job("--step-ms", 1)
        self.assert_fatal(job, strike([job.agent_pid(MACHINE)], SIGKILL), [], machine_named(MACHINE))

    def test_cut_too_long(self):
        job = self.busy_job("--step-ms", 1)
        at = time.time()
        self.network.cut([MACHINE], FATAL_S)
        self.assert_fatal(job, at, [], machine_named(MACHINE), range(MACHINES))
