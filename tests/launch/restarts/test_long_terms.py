"""A rerun waits for the term that the earlier job has written down, whatever its own options."""
# Each test runs by itself.

import signal
import time
import unittest

import network
import processes
import ssh_hosts
from harness import subject, wait_until
from job_test import SANITIZED, SLUICE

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
