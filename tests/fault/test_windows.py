"""P1 and P6 for one-sided communication. mpi/random_windows.c checks every call against a model."""

import random
import subprocess
import time
from signal import SIGKILL, SIGSTOP

import processes
from check_record import ERROR_DEADLINE_S
from job_test import JobTest, sluice_run
from recorded_job import ONLY_DELAY_S, stop_for

RANKS = 6


class WindowTest(JobTest):
    def start(self, *command, nodes):
        """The grace period is long, so each rank has to end by itself."""
        with (self.scratch / "output").open("w") as log:
            self.job = subprocess.Popen(
                sluice_run(*command, ranks=RANKS, local_nodes=nodes, pool="16K", grace=300),
                cwd=self.scratch, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        processes.wait_until(self.output, 60, "the job's first line")
        everyone = processes.descendants(self.job.pid)
        self.agents = [pid for pid in everyone if processes.status(pid).get("Name") == "sluice"]
        self.ranks = {int(rank): pid for pid in everyone
                      if (rank := processes.environment(pid).get("SLUICE_RANK"))}
        self.assertEqual(len(self.ranks), RANKS, self.output())

    def output(self):
        return (self.scratch / "output").read_text(errors="replace")

    def advance(self):
        """Until a window that was made after this call has been checked too."""
        goal = self.output().count("was right") + 2

        def reached():
            self.assertIsNone(self.job.poll(), self.output())
            self.assertNotRegex(self.output(), "does not hold|job-fatal")
            return self.output().count("was right") >= goal

        processes.wait_until(reached, 120, "two more windows")

    def assert_survivors_end(self, victim, signal):
        processes.send_signal([self.ranks[victim]], signal)
        survivors = [pid for rank, pid in self.ranks.items() if rank != victim]
        processes.wait_until(lambda: not any(map(processes.is_alive, survivors)),
                             ERROR_DEADLINE_S, "the survivors to get their error")
        processes.send_signal([self.ranks[victim]], SIGKILL)
        self.assertNotEqual(self.job.wait(30), 0)
        self.assertRegex(self.output(), rf"job-fatal error: [Rr]ank {victim}\b")
        self.assertNotIn("does not hold", self.output())


class OnlyDelay(WindowTest):
    def pause_at_random(self, nodes):
        lots = random.Random(nodes)
        self.start("mpi/random_windows", nodes, 1_000_000, nodes=nodes)
        for _ in range(60):
            stop_for([lots.choice([*self.ranks.values(), *self.agents])], lots.uniform(0, 0.15))
            time.sleep(lots.uniform(0, 0.05))
        stop_for([self.ranks[0]], ONLY_DELAY_S)
        self.advance()

    def test_pauses_on_one_machine(self):
        self.pause_at_random(nodes=1)

    def test_pauses_on_three_machines(self):
        self.pause_at_random(nodes=3)


class Fatal(WindowTest):
    def test_a_rank_is_killed_at_a_random_moment(self):
        for seed in range(12):
            with self.subTest(seed=seed):
                lots = random.Random(seed)
                self.start("mpi/random_windows", seed, 1_000_000, nodes=1 + 2 * (seed % 2))
                time.sleep(lots.uniform(0, 0.3))
                self.assert_survivors_end(lots.randrange(RANKS), SIGKILL)

    def lose_the_holder(self, nodes, signal):
        self.start("mpi/lost_lock_holder", nodes=nodes)
        self.assert_survivors_end(1, signal)
        self.assertEqual(self.output().count("the lock failed"), RANKS - 1, self.output())

    def test_a_locks_holder_is_killed(self):
        self.lose_the_holder(1, SIGKILL)
        self.lose_the_holder(3, SIGKILL)

    def test_a_locks_holder_stays_stopped(self):
        self.lose_the_holder(3, SIGSTOP)
