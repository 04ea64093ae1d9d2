"""The faults of the other modules, during collectives on intercommunicators and graphs, persistent
and large-count collectives, and collective file calls (client/recorded_collectives.h)."""

import time
from signal import SIGKILL, SIGSTOP

import processes
from record import Call, Kind
from recorded_job import (DEEP, FATAL_S, MACHINES, ONLY_DELAY_S, RANKS_EACH, NetworkTest,
                          machine_named, ranks_of, stop_for, strike)

MACHINE, RANK = 5, 15
WRITER = 0  # an aggregator, which reads and writes for others
ERROR_CLASS_OTHER = 15
# The last rank of each of the first seven machines waits in one of the calls.
PARKED_IN = {RANKS_EACH * (machine + 1) - 1: Call(Call.INTER_ALLTOALL + machine)
             for machine in range(7)}


class Collectives(NetworkTest):
    traffic = ("--collectives",)

    def busy_job(self, **options):
        job = super().busy_job("--step-ms", 0, **options)
        processes.wait_until(
            lambda: all(job.record(rank).pending == call for rank, call in PARKED_IN.items()),
            30, "a rank to be parked in each call")
        return job

    def assert_fatal(self, job, at, victims=(), cause=None, witnesses=(0,)):
        """Each call also failed where it was pending, and all give the job-fatal error's class."""
        super().assert_fatal(job, at, victims, cause, witnesses)
        for rank in PARKED_IN.keys() - set(victims):
            failures = job.record(rank).of_kind(Kind.FAILED)
            self.assertEqual(Call(failures[0].tag), PARKED_IN[rank])
            self.assertEqual({(Call(failure.tag).name, failure.value) for failure in failures[:-1]
                              if failure.value != ERROR_CLASS_OTHER}, set())


class OnlyDelay(Collectives):
    def test_rank_and_agent_stopped(self):
        job = self.busy_job()
        for length in (0.03, 0.3, 1):
            for pids in [job.agent_pid(MACHINE)], job.rank_pids([RANK]):
                stop_for(pids, length)
                job.advance(1)
        stop_for(job.rank_pids([WRITER]), ONLY_DELAY_S)
        self.assert_only_delay(job)

    def test_cut(self):
        job = self.busy_job()
        self.network.cut([MACHINE], ONLY_DELAY_S)
        time.sleep(ONLY_DELAY_S)
        self.assert_only_delay(job)

    def test_resets_loss_and_corruption(self):
        job = self.busy_job(**DEEP)
        self.network.lose(1)
        self.network.duplicate(10)
        self.network.corrupt(1)
        for turn in range(5):
            self.network.reset_connections(turn * 3 % MACHINES)
            job.advance(1)
        self.assert_only_delay(job)


class Fatal(Collectives):
    def test_writing_rank_killed(self):
        job = self.busy_job()
        at = strike(job.rank_pids([WRITER]), SIGKILL)
        self.assert_fatal(job, at, [WRITER], rf"[Rr]ank {WRITER}\b", range(MACHINES))

    def test_machine_killed(self):
        job = self.busy_job()
        at = strike(job.machine_pids(MACHINES - 1), SIGKILL)
        self.assert_fatal(job, at, ranks_of(MACHINES - 1), machine_named(MACHINES - 1))

    def test_rank_stopped_for_good(self):
        job = self.busy_job()
        at = strike(job.rank_pids([RANK]), SIGSTOP)
        self.assert_fatal(job, at, [RANK], rf"[Rr]ank {RANK}\b")

    def test_cut_too_long(self):
        job = self.busy_job()
        at = time.time()
        self.network.cut([MACHINE], FATAL_S)
        self.assert_fatal(job, at, [], machine_named(MACHINE), range(MACHINES))
