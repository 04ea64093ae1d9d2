"""A shutdown is outlived even if the program answers it with MPI_Abort, on whichever rank."""
# Each test runs by itself.

import signal
import time

import network
import processes
import ssh_hosts
from harness import wait_until
from open_bug import open_bug
from signals.test_ranks_signalled_first import shut_down_rank_first
from signals.test_who_asked import RESTART, STOPPABLE

JOB = ("-n", 2, *RESTART, STOPPABLE, "aborts")


class OverSsh(ssh_hosts.SshTest):
    def test_a_rank_of_a_sound_host_aborts(self):
        run = self.spread(*JOB, 0)
        self.assertEqual(shut_down_rank_first(self, [run]), 0, run.err)
        self.assertEqual(run.lines("finished"), ["finished"] * 2)

    def test_the_signal_reaches_the_rank_then_the_agent_and_then_the_keeper(self):
        run = self.spread(*JOB, 1)
        rank, agent = run.wait_ready(2)[1]
        others = set(self.processes_on(1)) - {rank, agent}
        began = time.monotonic()
        processes.send_signal([rank], signal.SIGTERM)
        wait_until(lambda: not rank.is_still_its_own(), "the abort")
        processes.send_signal([agent], signal.SIGTERM)
        time.sleep(0.3)
        processes.send_signal(others, signal.SIGTERM)
        if time.monotonic() - began > 1.5:
            self.kill_what_is_left()
            self.skipTest("this host stalled between the signals")
        self.assertEqual((run.code, run.lines("finished")), (0, ["finished"] * 2), run.err)


class UnderJoin(ssh_hosts.HostsTest):
    def start_hosts(self, aborting_rank):
        return [
            self.start_node(
                host,
                2,
                7000,
                *JOB,
                aborting_rank,
                host=network.address(0),
                under=self.network.on(host),
            )
            for host in range(3)
        ]

    def assert_spare_finishes(self, runs):
        for run in runs[0], runs[2]:
            self.assertEqual(run.process.wait(120), 0, run.err)
            self.assertEqual(run.lines("finished"), ["finished"])
        self.assertNotEqual(runs[1].code, 0)

    def test_a_rank_of_a_sound_host_aborts_before_the_keeper_has_the_signal(self):
        runs = self.start_hosts(aborting_rank=0)
        shut_down_rank_first(self, runs)
        self.assert_spare_finishes(runs)

    def test_the_hosts_own_rank_aborts_after_the_keeper_has_the_signal(self):
        runs = self.start_hosts(aborting_rank=1)
        runs[1].wait_ready(1)
        frozen = self.freeze(1)
        for number in signal.SIGTERM, signal.SIGCONT:
            processes.send_signal(frozen, number)
        self.assert_spare_finishes(runs)

    def test_an_abort_after_sigterm_to_a_rank_alone_ends_the_job(self):
        runs = self.start_hosts(aborting_rank=0)
        processes.send_signal([runs[1].wait_ready(1)[1][0]], signal.SIGTERM)
        self.assertEqual([(run.code, run.lines("finished")) for run in runs], [(3, [])] * 3)

    @open_bug("early-abort-hides-a-shutdown-under-join", "^3 != 75")
    def test_without_restarts_such_a_shutdown_gives_75(self):
        job = ("-n", 2, STOPPABLE, "aborts", 1)
        runs = [
            self.start_node(host, 2, 7000, *job, host=network.address(0), under=there)
            for host, there in enumerate(map(self.network.on, range(2)))
        ]
        self.assertEqual(shut_down_rank_first(self, runs), 75)
