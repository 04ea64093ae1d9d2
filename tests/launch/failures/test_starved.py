"""A process that is ready to run, but gets no processor for longer than the silence limit."""

import os
import signal
import time

import processes
from starvation import Starver
from watched import OVER_THE_LIMIT, WATCHED, WRAPPER, WatchedTest

CONTAINER = ("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc")


class Starved(WatchedTest):
    def setUp(self):
        super().setUp()
        self.starver = Starver(self)

    def starve(self, pids, seconds=OVER_THE_LIMIT + 3):
        self.starver.starve(pids, seconds)

    def start_running(self, *wrapper, options=()):
        """Returns the job, its rank 1, and that rank's parent."""
        run = self.start_watched(*wrapper, WATCHED, "running", options=options)
        victim = self.victim_of(run)
        return run, victim, int(processes.status(victim)["PPid"])

    def test_a_rank_or_a_lone_agent_is_not_taken_for_stopped(self):
        bare, wrapped, agent, both, later = (self.start_running(*wrapper)
                                             for wrapper in ((), WRAPPER, (), (), ()))
        self.starve([bare[1], wrapped[1], agent[2], *both[1:], *later[1:]])
        self.assertEqual(later[0].err, "")
        os.kill(later[1], signal.SIGSTOP)
        self.go()
        for run, _, _ in (bare, wrapped, agent, both):
            self.assert_finished(run)
        self.assert_fatal(later[0], "rank 1 has been stopped")

    def test_nor_is_an_agent_by_other_machines(self):
        run, _, agent = self.start_running(options=("--local-nodes", 2))
        try:
            self.starve([agent])
            self.go()
            self.assert_finished(run)
        finally:
            while left := self.processes():
                processes.send_signal(left, signal.SIGKILL)
                time.sleep(0.1)

    def test_nor_by_ranks_that_cannot_see_it(self):
        run = self.start_watched(*CONTAINER, WATCHED, "running")
        self.victim_of(run)
        self.starve([run.pid])
        self.go()
        self.assert_finished(run)
