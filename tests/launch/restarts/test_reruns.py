"""A rerun waits for old ranks even if their own host cannot tell of them."""
# Each test runs by itself.

import signal
import time

import network
import processes
import ssh_hosts
from harness import LaunchTest, subject, wait_until
from open_bug import open_bug

JOB = ("-n", 1, "--restarts", 1, subject(), "until", "never")
OVERLAP = "an old rank can run beside the new one"


def is_alive(rank):
    return rank.is_still_its_own() and processes.status(rank).get("State", "Z")[0] != "Z"


class OverSsh(ssh_hosts.SshTest):
    HOSTS = 2

    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def start_old_job(self):
        old = self.start("--hosts", network.address(0), *JOB)
        return old, old.wait_ready(1)[0][0]

    def assert_rerun_outwaits(self, rank):
        new = self.start("--hosts", network.address(1), *JOB)
        processes.wait_until(lambda: new.out or new.process.poll(), 120, "the rerun")
        new.wait_ready(1)
        self.assertFalse(is_alive(rank), OVERLAP)

    def end_front_beside_a_frozen_host(self, number):
        old, rank = self.start_old_job()
        self.freeze(0)
        old.process.send_signal(number)
        self.assertNotEqual(old.code, 0)
        self.assert_rerun_outwaits(rank)

    def test_the_host_is_frozen_and_the_front_is_killed(self):
        self.end_front_beside_a_frozen_host(signal.SIGKILL)

    def test_the_host_is_frozen_and_the_front_is_interrupted(self):
        self.end_front_beside_a_frozen_host(signal.SIGINT)

    def test_the_host_is_frozen_in_a_long_grace(self):
        self.freeze_in_a_long_grace(lambda old: old.process.terminate())

    def test_the_host_is_frozen_in_the_grace_after_its_keepers_sigterm(self):
        def terminate_keeper(_):
            keepers = [pid for pid, name in self.processes().items() if name == "sluice-keeper"]
            processes.send_signal(keepers, signal.SIGTERM)

        self.freeze_in_a_long_grace(terminate_keeper, grace=60, front_dies_first=True)

    def freeze_in_a_long_grace(self, terminate, grace=42, front_dies_first=False):
        job = ("-n", 1, "--restarts", 1, "--grace", grace, subject(), "stubborn")
        old = self.start("--hosts", network.address(0), *job)
        rank = old.wait_ready(1)[0][0]
        terminate(old)
        wait_until(lambda: "SIGTERM: the ranks have" in old.err, "the grace")
        if front_dies_first:
            time.sleep(2)  # the keeper tells it of the signal
            old.process.kill()
            time.sleep(20)  # the keeper finds it dead, and stretches the lease
        time.sleep(2)  # the fuse and the rank set their timers anew
        self.freeze(0)
        old.process.kill()
        old.process.wait()
        self.assert_rerun_outwaits(rank)

    @open_bug("rerun-meets-ranks-that-nobody-tells-of", OVERLAP)
    def test_the_host_is_frozen_and_the_fronts_host_loses_power(self):
        _, rank = self.start_old_job()
        here = set(self.processes()) - self.freeze(0)
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(here, number)
        self.assert_rerun_outwaits(rank)


class UnderJoin(LaunchTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def test_sluice_run_is_killed_and_its_agent_lives_on(self):
        job = ("-n", 2, "--restarts", 1, "--grace", 5, subject(), "stubborn")
        old = self.start_nodes(2, *job)
        ranks = [run.wait_ready(1)[node][0] for node, run in enumerate(old)]
        for run in old:
            run.process.kill()
            run.process.wait()
        self.start_nodes(2, *job)[0].wait_ready(1)
        self.assertFalse(any(map(is_alive, ranks)), OVERLAP)
