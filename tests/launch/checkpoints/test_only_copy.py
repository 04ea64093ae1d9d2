"""No drain takes the only copy of a checkpoint, and no attempt passes over one."""

# Each test runs by itself.

import random
import signal
import struct
from pathlib import Path

import network
import processes
import ssh_hosts
from checkpoints.rig import SAVER, SaverTest
from harness import SECRET, wait_until
from job_test import SLUICE

# Each host has a disk of its own, and the program loads until the test lets it restore.
LOADS = ("sh", "-c", f"until [ -e loaded ]; do sleep 0.05; done; exec {SAVER}")


def has_notice(rank):
    """On its desk, a deadline of never is followed by is_leaving."""
    desk = Path(f"/proc/{rank}/fd/{processes.environment(rank)['SLUICE_DESK']}")
    return struct.pack("q?", 2**63 - 1, True) in desk.read_bytes()


class Table(SaverTest):
    """A launcher's class gives launch()."""

    HOSTS = 7

    def begin(self, machines, spares):
        (self.directory / "loaded").touch()
        self.machines = machines
        line = "-n", machines, "--restarts", 3, "--spares", spares, "--grace", 60, *LOADS
        self.jobs = self.launch(machines, machines + spares, line,
                                self.variables(UNTIL="stop", EVERY=3, local="/run/disk"))
        self.wait_for("committed", machines)
        for host in range(machines, machines + spares):
            wait_until(lambda host=host: "sluice-sweeper" in self.processes_on(host).values(), "it")

    def drain(self, host, typed_on=None):
        return self.start_command(*self.network.on(typed_on or host), SLUICE, "drain",
                                  network.address(host))

    def await_departure(self, host):
        wait_until(lambda: not self.processes_on(host), "the host to leave")

    def attempts_that_resumed(self):
        return len(self.events("resumed")) // self.machines

    def finish(self):
        (self.directory / "stop").touch()
        self.assertEqual(self.jobs[-1].code, 0, self.jobs[-1].err)
        resumed = {attempt: int(step) for attempt, _, step in self.events("resumed")}
        for attempt, _, step in self.events("committed"):
            later = [at for number, at in resumed.items() if number > attempt]
            self.assertTrue(all(int(step) <= at for at in later))

    def check_second_holder_waits(self):
        self.begin(4, 2)
        (self.directory / "loaded").unlink()
        # A commit for the first drain gives its pieces two more copies. This one's ranks make none.
        processes.send_signal([self.ranks()[0]], signal.SIGSTOP)
        self.assert_succeeds(self.drain(0))
        second = self.drain(2)
        wait_until(lambda: "waits" in second.out or second.process.poll() is not None, "an answer")
        self.kill_one(0, "saver")
        wait_until(lambda: "sh" in self.processes_on(4).values()
                   or "sh" in self.processes_on(5).values(), "the next attempt")
        self.assertIsNone(second.process.poll(), second.err)
        (self.directory / "loaded").touch()
        self.assert_succeeds(second)
        self.await_departure(2)
        self.finish()

    def check_one_commit_serves_all_notices(self, has_begun=False):
        """Hosts 1 and 3 hold each other's copies. All drains are typed on one host. If the commit
        has begun, all ranks but the slow one are in it before the first notice."""
        self.begin(4, 3)
        (self.directory / "loaded").unlink()
        slow = self.ranks()[2]
        if has_begun:
            (self.directory / "stop-2").touch()
        else:
            processes.send_signal([slow], signal.SIGSTOP)
        wait_until(lambda: processes.status(slow)["State"][0] == "T", "the rank to stop")
        self.assert_succeeds(self.drain(0, 2))
        drains = [self.drain(host, 2) for host in (1, 3)]
        wait_until(lambda: all(each.out for each in drains), "them to wait")
        ranks = self.ranks()  # their hosts get the notices by another way than these answers
        wait_until(lambda: has_notice(ranks[1]) and has_notice(ranks[3]), "the notices")
        processes.send_signal([slow], signal.SIGCONT)
        self.assert_succeeds(*drains)  # with no restore
        (self.directory / "loaded").touch()
        self.finish()

    def check_drains_in_a_row(self):
        for seed in range(2):
            self.begin(4, 2)
            hosts = random.Random(seed).sample(range(4), 2) if seed else [1, 3]
            self.assert_succeeds(*[self.drain(host) for host in hosts])
            for host in hosts:
                self.await_departure(host)
            self.finish()
            wait_until(lambda: not self.processes(), "the job to leave")
            for name in "stop", "record":
                (self.directory / name).unlink()

    def check_rerun_finds_its_spares(self):
        self.begin(3, 2)
        for host in 1, 2:
            before = self.attempts_that_resumed()
            self.assert_succeeds(self.drain(host))
            wait_until(lambda before=before: self.attempts_that_resumed() > before, "the restart")
        self.assert_succeeds(self.start_command(*self.network.on(0), SLUICE, "stop"))
        self.assertEqual(self.jobs[-1].code, 143, self.jobs[-1].err)
        wait_until(lambda: not self.processes(), "the job to leave")
        committed = max(self.steps("committed"))
        self.begin(3, 2)
        self.assertEqual(self.steps("resumed"), [committed], self.jobs[-1].err)
        self.finish()


class OverSsh(Table, ssh_hosts.SshTest):
    def launch(self, _, hosts, line, env):
        return [self.start("--hosts", ",".join(map(network.address, range(hosts))), *line, env=env)]

    def test_the_drain_of_a_second_holder_waits_for_the_restore(self):
        self.check_second_holder_waits()

    def test_one_commit_serves_all_notices(self):
        self.check_one_commit_serves_all_notices()

    def test_so_does_one_that_has_begun(self):
        self.check_one_commit_serves_all_notices(has_begun=True)

    def test_drains_in_a_row(self):
        self.check_drains_in_a_row()

    def test_a_rerun_seats_the_spares_that_have_its_checkpoint(self):
        self.check_rerun_finds_its_spares()

    def test_a_job_on_one_machine_is_not_drained_of_its_only_checkpoint(self):
        self.begin(1, 1)
        disk = Path(f"/proc/{self.ranks()[0]}/root/run/disk")
        wait_until(lambda: list(disk.glob("*/*/launch-*")), "its keeper to look")
        self.assert_refused(self.drain(0), "only checkpoint")
        self.finish()


class UnderJoin(Table, ssh_hosts.HostsTest):
    def launch(self, machines, hosts, line, env):
        own_disk = 'mkdir -p disk.$0 && mount --bind disk.$0 /run && exec "$@"'
        join = "--nodes", machines, "--join", f"{network.address(0)}:7000", "--job-name", "one"
        return [self.start_command(*self.network.on(host), "unshare", "--mount", "sh", "-c",
                                   own_disk, host, SLUICE, "run", "--node-id", host, *join, *line,
                                   env={**env, "SLUICE_SECRET": SECRET})
                for host in range(hosts)]

    def test_the_drain_of_a_second_holder_waits_for_the_restore(self):
        self.check_second_holder_waits()

    def test_one_commit_serves_all_notices(self):
        self.check_one_commit_serves_all_notices()

    def test_so_does_one_that_has_begun(self):
        self.check_one_commit_serves_all_notices(has_begun=True)

    def test_drains_in_a_row(self):
        self.check_drains_in_a_row()

    def test_a_rerun_seats_the_spares_that_have_its_checkpoint(self):
        self.check_rerun_finds_its_spares()
