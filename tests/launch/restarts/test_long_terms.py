"""A rerun waits for the term that the earlier job has written down, whatever its own options."""
# Each test runs by itself.

import signal
import time
import unittest

import network
import processes
import ssh_hosts
from harness import subject, wait_until
from job_test import BUILD, SANITIZED, SLUICE, free_port

PROGRAM = (subject(), "stubborn")


@unittest.skipIf(SANITIZED, "they only wait, and test_reruns.py runs the same code")
class LongTerms(ssh_hosts.SshTest):
    HOSTS = 2

    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def over_ssh(self, host, *options):
        return self.start("--hosts", network.address(host), "-n", 1, *options, *PROGRAM)

    def freeze_host_0_and_lose_the_rest(self):
        time.sleep(2)  # for the pulse and the fuse
        rest = set(self.processes()) - self.freeze(0)
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(rest, number)

    def assert_outwaits(self, new, rank):
        processes.wait_until(lambda: new.out or new.process.poll(), 150, "the rerun")
        new.wait_ready(1)
        self.assertFalse(rank.is_still_its_own(), "an old rank can run beside the new one")

    def test_a_silence_limit_beyond_the_reruns_own_patience(self):
        rank = self.over_ssh(0, "--restarts", 1, "--silence-limit", 40).wait_ready(1)[0][0]
        self.freeze_host_0_and_lose_the_rest()
        self.assert_outwaits(self.over_ssh(1, "--grace", 0), rank)

    def test_a_grace_that_has_stretched_the_lease(self):
        old = self.over_ssh(0, "--restarts", 1, "--grace", 40)
        rank = old.wait_ready(1)[0][0]
        old.process.terminate()
        wait_until(lambda: "SIGTERM: the ranks have" in old.err, "the grace")
        self.freeze_host_0_and_lose_the_rest()
        self.assert_outwaits(self.over_ssh(1), rank)

    def test_a_silence_limit_under_join(self):
        old = [self.start_node(host, 2, 7000, "-n", 2, "--silence-limit", 22, *PROGRAM,
                               host=network.address(0), under=self.network.on(host))
               for host in range(2)]
        rank = old[0].wait_ready(1)[0][0]
        self.freeze_host_0_and_lose_the_rest()
        new = self.start_command(*self.network.on(1), SLUICE, "run", "-n", 1, *PROGRAM)
        self.assert_outwaits(new, rank)

    def wake_beside_the_rerun(self, start):
        old = start()
        wait_until(lambda: all(run.lines("ready") for run in old), "the ranks")
        time.sleep(2)  # for the pulses and the fuses
        frozen = list(self.processes())
        processes.send_signal(frozen, signal.SIGSTOP)
        new = self.start("-n", 1, *PROGRAM)
        processes.wait_until(lambda: new.out or new.process.poll(), 150, "the rerun")
        processes.send_signal(frozen, signal.SIGCONT)
        wait_until(lambda: all(run.process.poll() for run in old)
                   or any(len(run.lines("ready")) > 1 for run in old), "the old job's next step")
        self.assertEqual([len(run.lines("ready")) for run in old], [1] * len(old), "both jobs run")
        self.assertIn("has been started in its place", "".join(run.err for run in old))

    def test_a_job_that_has_been_outwaited_does_not_restart_over_ssh(self):
        self.wake_beside_the_rerun(lambda: [self.over_ssh(0, "--restarts", 1)])

    def test_nor_under_join(self):
        self.wake_beside_the_rerun(lambda: self.start_nodes(2, "-n", 2, "--restarts", 1, *PROGRAM))

    def test_another_shot_does_not_take_a_frozen_jobs_place(self):
        def shot(name):
            return "--job-name", name, "--env", f"SHOT={name}", *PROGRAM

        old = self.start_nodes(2, "-n", 2, "--restarts", 1, "--grace", 0, *shot("one"))
        wait_until(lambda: all(run.lines("ready") for run in old), "the ranks")
        wait_until(lambda: len(list(self.directory.glob(".sluice-fronts-*/*"))) == 2, "the pulses")
        frozen = list(self.processes())
        processes.send_signal(frozen, signal.SIGSTOP)
        new = self.start("-n", 1, *shot("two"))
        processes.wait_until(lambda: new.out or new.process.poll(), 150, "the other shot")
        processes.send_signal(frozen, signal.SIGCONT)
        processes.wait_until(lambda: any(run.process.poll() for run in old)
                             or all(len(run.lines("ready")) > 1 for run in old), 150, "a restart")
        self.assertEqual([len(run.lines("ready")) for run in old], [2, 2], old[0].err)

    def test_a_slow_sweep_for_a_lease_that_has_run_out_spares_the_next_attempt(self):
        port, slow = free_port(), ("env", f"LD_PRELOAD={BUILD}/tests/libslow_sweeper.so")
        runs = [self.start_node(node, 2, port, "-n", 2, "--restarts", 1, "--grace", 0, *PROGRAM,
                                under=slow) for node in range(2)]
        wait_until(lambda: all(run.lines("ready") for run in runs), "the ranks")
        frozen = [pid for pid, name in self.processes().items() if name != "sluice-sweeper"]
        processes.send_signal(frozen, signal.SIGSTOP)
        wait_until(lambda: len(list(self.directory.glob("sweeping.*"))) == 2, "the sweeps")
        processes.send_signal(frozen, signal.SIGCONT)
        wait_until(lambda: all(len(run.lines("ready")) == 2 for run in runs), "the restart")
        ranks = [pid for pid, name in self.processes().items() if name == "subject"]
        (self.directory / "sweep").touch()
        wait_until(lambda: not list(self.directory.glob("sweeping.*")), "the sweeps to go on")
        time.sleep(2)
        self.assertEqual([pid.is_still_its_own() for pid in ranks], [True, True], runs[0].err)

    def test_a_rebooted_machine_does_not_wait_for_the_file_on_its_own_disk(self):
        def start(host):
            (self.directory / str(host)).mkdir(exist_ok=True)
            return self.start_node(host, 2, 7000, "-n", 2, "--restarts", 1, subject(), "until",
                                   "../stop", host=network.address(0),
                                   under=(*self.network.on(host), "env", "-C", str(host)))

        runs = [start(host) for host in range(2)]
        runs[1].wait_ready(1)
        [pulse] = wait_until(lambda: list(self.directory.glob("1/.sluice-fronts-*/*")), "the pulse")
        processes.send_signal(self.freeze(1), signal.SIGKILL)
        pulse.rename(pulse.with_name("another-boot." + pulse.name.partition(".")[2]))
        (self.directory / "stop").touch()
        runs[1] = start(1)
        self.assertEqual([run.process.wait(120) for run in runs], [0, 0], runs[0].err)
        self.assertNotIn("the start waits", runs[1].err)
