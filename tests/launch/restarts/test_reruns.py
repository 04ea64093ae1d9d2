"""A rerun waits for old ranks even if their own host cannot tell of them."""
# Each test runs by itself.

import signal
import time

import network
import processes
import ssh_hosts
from harness import LaunchTest, subject, wait_until
from job_test import SLUICE
from open_bug import open_bug

JOB = ("-n", 1, "--restarts", 1, subject(), "until", "never")
PLAIN_JOB = ("-n", 1, *JOB[4:])
OVERLAP = "an old rank can run beside the new one"


def is_alive(rank):
    return rank.is_still_its_own() and processes.status(rank).get("State", "Z")[0] != "Z"


class OverSsh(ssh_hosts.SshTest):
    HOSTS = 2

    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def start_old_job(self, job=JOB):
        old = self.start("--hosts", network.address(0), *job)
        return old, old.wait_ready(1)[0][0]

    def assert_rerun_outwaits(self, rank, job=JOB):
        new = self.start("--hosts", network.address(1), *job)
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

    def test_the_host_is_frozen_and_the_fronts_host_loses_power(self):
        self.lose_front_beside_a_frozen_host(JOB)
        (self.directory / "never").touch()
        self.assertEqual((self.runs[-1].code, list(self.directory.glob(".sluice*"))), (0, []))

    def test_the_same_without_restarts(self):
        self.lose_front_beside_a_frozen_host(PLAIN_JOB)

    @open_bug("rerun-meets-ranks-that-nobody-tells-of", OVERLAP)
    def test_the_same_without_a_silence_limit(self):
        self.lose_front_beside_a_frozen_host(("--silence-limit", "off", *PLAIN_JOB))

    def test_a_job_without_restarts_asks_for_a_rerun_only_when_a_frozen_rank_is_dead(self):
        old = self.spread("-n", 2, *PLAIN_JOB[2:])
        rank = old.wait_ready(2)[1][0]
        self.freeze(1)
        self.assertEqual(old.process.wait(120), 75, old.err)
        self.assertFalse(is_alive(rank), OVERLAP)

    def test_the_same_line_starts_beside_a_sound_job_whose_front_is_on_another_host(self):
        old, _ = self.start_old_job()
        [pulse] = wait_until(lambda: list(self.directory.glob(".sluice-fronts-*/*")), "the pulse")
        stranger = pulse.with_name("another-boot." + pulse.name.partition(".")[2])
        stranger.hardlink_to(pulse)
        new = self.start("--hosts", network.address(1), *JOB)
        new.wait_ready(1)
        self.assertTrue(stranger.exists(), "it has been taken for dead")
        stranger.unlink()
        (self.directory / "never").touch()
        self.assertEqual((old.code, new.code, list(self.directory.glob(".sluice*"))), (0, 0, []))

    def test_nothing_is_held_back_once_the_ranks_of_a_killed_front_have_failed(self):
        for program in (subject(), "stubborn"), ("--no-mpi", "sh", "-c", "trap '' TERM; "
                                                 "echo ready 0 $$ $PPID; exec sleep 1000"):
            old = self.start("--hosts", network.address(0), "-n", 1, "--restarts", 1,
                             "--grace", 600, *program)
            rank = old.wait_ready(1)[0][0]
            old.process.terminate()
            wait_until(lambda old=old: "SIGTERM" in old.err, "the grace")
            old.process.kill()
            wait_until(lambda: list(self.directory.glob(".sluice-orphans-*/*")), "the sign")
            processes.send_signal([rank], signal.SIGKILL)
            wait_until(lambda: not self.processes(), "the sweeper to leave")
            self.assertEqual(list(self.directory.glob(".sluice*")), [])

    def test_a_host_that_has_finished_does_not_speak_for_one_that_is_frozen(self):
        script = '"$0" sum; [ $PMI_RANK = 0 ] || { sleep 1000 & echo left $!; }'
        hosts = ",".join(map(network.address, range(2)))
        old = self.start("--hosts", hosts, "-n", 2, "--restarts", 1, "sh", "-c", script, subject())
        [line] = wait_until(lambda: old.lines("left "), "the ranks' end")
        wait_until(lambda: "sluice-agent" not in self.processes_on(0).values(), "machine 0's end")
        self.freeze(1)
        old.process.kill()
        old.process.wait()
        new = self.start("--hosts", network.address(0), "-n", 1, "sh", "-c", "echo new")
        self.assertEqual(new.process.wait(120), 0, new.err)
        self.assertFalse(is_alive(processes.Pid(line.split()[1])), OVERLAP)

    def test_a_keeper_does_not_take_the_port_of_its_dead_front(self):
        hosts = ",".join(map(network.address, range(2)))
        old = self.start_command(*self.network.on(0), SLUICE, "run", "--hosts", hosts, "-n", 2,
                                 "--first-port", 7000, "--grace", 0, *JOB[2:])
        ranks = old.wait_ready(2)
        keeper = processes.Pid(processes.status(ranks[0][1])["PPid"])
        processes.send_signal([keeper], signal.SIGSTOP)  # so its attempt ends after the front
        processes.send_signal([rank for rank, _ in ranks.values()], signal.SIGKILL)
        old.process.kill()
        old.process.wait()
        time.sleep(3)  # for its agent to finish
        processes.send_signal([keeper], signal.SIGCONT)
        wait_until(lambda: "sluice-keeper" not in self.processes().values(), "the keepers to leave")

    def lose_front_beside_a_frozen_host(self, job):
        _, rank = self.start_old_job(job)
        time.sleep(1)  # for the front's sweeper to start its pulse
        here = set(self.processes()) - self.freeze(0)
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(here, number)
        self.assert_rerun_outwaits(rank, job)


class FrozenUnderJoin(ssh_hosts.HostsTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def rerun_after_freezing(self, host, restarts=1):
        job = ("-n", 2, "--restarts", restarts, "--grace", 0, subject(), "until", "never")
        old = [self.start_node(each, 2, 7000, *job, host=network.address(0),
                               under=self.network.on(each)) for each in range(2)]
        ranks = [run.wait_ready(1)[each][0] for each, run in enumerate(old)]
        time.sleep(2)  # they tell each other once a second that they run
        self.freeze(host)
        old[1 - host].process.send_signal(signal.SIGINT)
        self.assertNotEqual(old[1 - host].code, 0)
        new = self.start_command(*self.network.on(2), SLUICE, "run", "-n", 1, *job[-3:])
        processes.wait_until(lambda: new.out or new.process.poll(), 120, "the rerun")
        new.wait_ready(1)
        self.assertFalse(is_alive(ranks[host]), OVERLAP)

    def test_one_is_frozen_and_the_other_loses_power(self):
        def start(hosts):
            job = "-n", 2, "--restarts", 1, subject(), "until", "stop"
            return [self.start_node(node, 2, 7000, *job, host=network.address(0),
                                    under=self.network.on(host)) for node, host in enumerate(hosts)]

        rank = start([0, 1])[1].wait_ready(1)[1][0]
        time.sleep(1)  # for the pulses to begin
        self.freeze(1)
        processes.send_signal(self.freeze(0), signal.SIGKILL)
        self.plug(1, "out")
        new = start([0, 2])
        processes.wait_until(lambda: new[0].out or new[0].process.poll(), 120, "the rerun")
        self.assertFalse(is_alive(rank), OVERLAP)
        (self.directory / "stop").touch()
        self.assert_late_sums(new, 2)
        self.assertEqual(list(self.directory.glob(".sluice-fronts-*/*")), [])

    def test_machine_0_is_frozen_and_the_other_is_interrupted(self):
        self.rerun_after_freezing(0)

    def test_machine_1_is_frozen_and_the_other_is_interrupted(self):
        self.rerun_after_freezing(1)

    def test_the_same_without_restarts(self):
        self.rerun_after_freezing(1, restarts=0)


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
