"""A rank is watched from its start to its end, with or without a wrapper script above it."""

import signal
import time
import unittest

import processes
from job_test import SANITIZERS
from watched import OVER_THE_LIMIT, WATCHED, WRAPPER, WatchedTest

STAGES = ("before-init", "in-init", "running", "in-finalize", "after-finalize")
WRAPPERS = {"bare": (), "wrapped": WRAPPER, "wrapped twice": WRAPPER + WRAPPER}


class EveryStage(WatchedTest):
    def start_all(self):
        """Returns the jobs by name, and their victims."""
        runs = {(stage, name): self.start_watched(*wrapper, WATCHED, stage,
                                                  options=("--local-nodes", 2))
                for stage in STAGES for name, wrapper in WRAPPERS.items()}
        victims = [self.victim_of(run) for run in runs.values()]
        time.sleep(1)  # for those that announce a call to get into it
        return runs, victims

    def assert_each(self, runs, check):
        for name, run in runs.items():
            with self.subTest(name):
                check(run)

    def test_killed(self):
        runs, victims = self.start_all()
        processes.send_signal(victims, signal.SIGKILL)
        self.go()
        self.assert_each(runs, lambda run: self.assert_fatal(run, "rank 1"))

    def test_a_wrapper_may_forgive_a_crash_after_finalize(self):
        run = self.start_watched("sh", "-c", f"{WATCHED} after-finalize; true")
        processes.send_signal([self.victim_of(run)], signal.SIGKILL)
        self.go()
        self.assertEqual(run.code, 0, run.err)

    def test_stopped_for_good(self):
        runs, victims = self.start_all()
        processes.send_signal(victims, signal.SIGSTOP)
        self.go()
        processes.wait_until(lambda: all(run.err for run in runs.values()), 30, "every job's error")
        self.assert_each(runs, lambda run: self.assert_fatal(run, "rank 1 has been stopped"))

    def test_slow_and_stopped_for_a_while(self):
        runs, victims = self.start_all()
        processes.send_signal(victims, signal.SIGSTOP)
        time.sleep(9.5)
        processes.send_signal(victims, signal.SIGCONT)
        time.sleep(OVER_THE_LIMIT - 9.5)
        self.go()
        self.assert_each(runs, self.assert_finished)


class OtherChildrenOfAWrapper(WatchedTest):
    def test_only_one_that_the_rank_waits_for_counts(self):
        self.go()
        awaited = self.start_watched("sh", "-c", f"sh -c 'kill -STOP $$'; exec {WATCHED} running")
        idle = self.start_watched("sh", "-c", f"sleep 100 & kill -STOP $!; sleep {OVER_THE_LIMIT}; "
                                  f"{WATCHED} running; kill $!; kill -CONT $!")
        self.assert_fatal(awaited, "has been stopped")
        self.assert_finished(idle)


@unittest.skipIf("thread" in SANITIZERS, "the sanitizer's own thread never ends")
class LastThread(WatchedTest):
    def test_the_rank_ends_with_it_and_not_before(self):
        runs = {mode: self.start_watched(WATCHED, mode) for mode in
                ("second-thread-leaves", "thread-takes-over", "exit-handler-finalizes")}
        self.assert_fatal(runs["second-thread-leaves"], "rank 1", "before MPI_Finalize")
        self.assert_finished(runs["thread-takes-over"])
        self.assert_finished(runs["exit-handler-finalizes"])

    def test_its_streams_are_flushed(self):
        self.assert_fatal(self.start_watched(*WRAPPER, WATCHED, "leaves"), "before MPI_Finalize")
        self.assertEqual((self.directory / "notes").read_text(), "unflushed")
