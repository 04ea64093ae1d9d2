"""P6 with faults in processes: ranks, agents, the tree's root and the launcher."""

import os
import random
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGUSR1, SIGUSR2

import processes
from check_record import ERROR_DEADLINE_S
from recorded_job import (DEEP, FATAL_S, MACHINES, ONLY_DELAY_S, PARKED_IN_FINALIZE,
                          PARKED_IN_WAIT, RANKS, FaultTest, machine_named, ranks_of, stop_for,
                          stop_overlapping, strike)

RANK, COLLECTOR, MACHINE, INNER_MACHINE, ROOT = 7, 12, 5, 2, 0


def sleeps_of(pid):
    return int(processes.status(pid)["voluntary_ctxt_switches"])


class Fatal(FaultTest):
    def strike_rank(self, rank, number, what):
        job = self.busy_job()
        at = strike(job.rank_pids([rank]), number)
        self.assert_fatal(job, at, [rank], rf"[Rr]ank {rank}\b.*({what})")
        return job

    def strike_agent(self, machine, number):
        """The agent's own ranks count as survivors: each must fail by itself."""
        job = self.busy_job()
        self.assert_fatal(job, strike([job.agent_pid(machine)], number), [], machine_named(machine))

    def stop_too_long(self, job, pids, victims, cause):
        at = time.time()
        stop_for(pids, FATAL_S)
        self.assert_fatal(job, at, victims, cause)

    def test_rank_killed(self):
        self.strike_rank(RANK, SIGKILL, "[Kk]ill")

    def test_collector_killed(self):
        self.strike_rank(COLLECTOR, SIGKILL, "[Kk]ill")

    def test_rank_killed_in_finalize(self):
        self.strike_rank(PARKED_IN_FINALIZE, SIGKILL, "[Kk]ill")

    def test_rank_exits_early(self):
        self.strike_rank(RANK, SIGUSR1, "exit")

    def test_rank_aborts(self):
        job = self.strike_rank(RANK, SIGUSR2, "[Aa]bort")
        self.assertEqual(job.launchers[0].returncode, 7, "the code given to MPI_Abort")

    def test_rank_stopped_for_good(self):
        self.strike_rank(COLLECTOR, SIGSTOP, "")

    def test_rank_stopped_too_long(self):
        job = self.busy_job()
        self.stop_too_long(job, job.rank_pids([RANK]), [], rf"[Rr]ank {RANK}\b")

    def test_agent_killed(self):
        self.strike_agent(MACHINE, SIGKILL)

    def test_root_agent_killed(self):
        self.strike_agent(ROOT, SIGKILL)

    def test_agent_stopped_for_good(self):
        self.strike_agent(MACHINE, SIGSTOP)

    def test_root_agent_stopped_for_good(self):
        self.strike_agent(ROOT, SIGSTOP)

    def test_agent_stopped_too_long(self):
        job = self.busy_job()
        self.stop_too_long(job, [job.agent_pid(MACHINE)], [], machine_named(MACHINE))

    def test_root_machine_stopped_too_long(self):
        job = self.busy_job()
        self.stop_too_long(job, job.machine_pids(ROOT), [], machine_named(ROOT))

    def test_root_machine_killed(self):
        job = self.busy_job()
        at = strike(job.machine_pids(ROOT), SIGKILL)
        self.assert_fatal(job, at, ranks_of(ROOT), machine_named(ROOT))

    def test_inner_agent_stopped_for_good(self):
        job = self.busy_job(**DEEP)
        at = strike([job.agent_pid(INNER_MACHINE)], SIGSTOP)
        self.assert_fatal(job, at, [], machine_named(INNER_MACHINE))

    def test_kills_at_peak_traffic(self):
        """Recoveries take up much of this job's time, so some of the kills land in one."""
        dice = random.Random(1)
        for turn in range(12):
            job = self.busy_job("--step-ms", 1, name=f"job-{turn}", **DEEP)
            rank = dice.randrange(RANKS)
            if turn % 2:
                at = strike(job.rank_pids([rank]), SIGKILL)
                self.assert_fatal(job, at, [rank], rf"[Rr]ank {rank}\b")
            else:
                at = strike([job.record(rank).parent_pid], SIGKILL)
                self.assert_fatal(job, at, [], machine_named(rank * MACHINES // RANKS))

    def test_last_rank_killed_as_the_job_ends(self):
        job = self.busy_job()
        at = strike(job.hold_at_the_end(), SIGKILL)
        self.assert_fatal(job, at, [PARKED_IN_WAIT], rf"[Rr]ank {PARKED_IN_WAIT}\b")

    def test_launcher_and_rank_killed(self):
        """The job may end with its launcher or live on. Either way it must notice the rank."""
        job = self.busy_job()
        at = strike([job.launchers[0].pid], SIGKILL)
        time.sleep(1)
        strike(job.rank_pids([RANK]), SIGKILL)
        self.assert_fatal(job, at, [RANK])

    def test_launcher_stopped_and_agent_killed(self):
        job = self.busy_job()
        strike([job.launchers[0].pid], SIGSTOP)
        at = strike([job.agent_pid(MACHINE)], SIGKILL)
        self.assert_fatal(job, at, [], machine_named(MACHINE))

    def test_default_handler_ends_every_process(self):
        """The grace period is long, so it is not the launcher that ends them."""
        job = self.busy_job("--errors-are-fatal", grace=300)
        pids = job.rank_pids()
        at = strike(job.rank_pids([RANK]), SIGKILL)
        processes.wait_until(lambda: not job.still_running(pids), ERROR_DEADLINE_S,
                             "every rank to end")
        self.assert_ended_badly(job, at)
        self.assert_names_cause(job, at, rf"[Rr]ank {RANK}\b")


class OnlyDelay(FaultTest):
    def stop_twice(self, choose):
        """The second stop comes as soon as the job has moved at all, and each stopped agent has run."""
        job = self.busy_job()
        pids = choose(job)
        agents = {job.agent_pid(machine) for machine in range(MACHINES)} & set(pids)
        stop_for(pids, ONLY_DELAY_S)
        before = {agent: sleeps_of(agent) for agent in agents}
        job.advance(1)
        # Rank 0 can end a step with what was sent before the stop. An agent that has had no turn by
        # the second stop has had one stop of 19 s. It takes a turn between two sleeps.
        processes.wait_until(lambda: all(sleeps_of(agent) >= before[agent] + 2 for agent in agents),
                             60, "a turn of each agent", every=0.002)
        stop_for(pids, ONLY_DELAY_S)
        return self.assert_only_delay(job)

    def test_no_fault(self):
        self.assert_only_delay(self.busy_job())

    def test_collector_stopped(self):
        self.stop_twice(lambda job: job.rank_pids([COLLECTOR]))

    def test_agent_stopped(self):
        self.stop_twice(lambda job: [job.agent_pid(MACHINE)])

    def test_root_machine_stopped(self):
        self.stop_twice(lambda job: job.machine_pids(ROOT))

    def test_launcher_stopped(self):
        self.stop_twice(lambda job: [job.launchers[0].pid])

    def test_everything_stopped(self):
        self.stop_twice(lambda job: job.all_pids())

    def test_agent_and_then_its_rank_stopped(self):
        job = self.busy_job()
        stop_overlapping([job.agent_pid(MACHINE)], job.rank_pids(ranks_of(MACHINE)))
        self.assert_only_delay(job)

    def test_ranks_and_then_their_agent_stopped(self):
        job = self.busy_job()
        stop_overlapping(job.rank_pids(ranks_of(MACHINE)), [job.agent_pid(MACHINE)])
        self.assert_only_delay(job)

    def test_machine_and_then_the_root_stopped(self):
        job = self.busy_job()
        stop_overlapping(job.machine_pids(MACHINE), job.machine_pids(ROOT))
        self.assert_only_delay(job)

    def test_stutter_at_peak_traffic(self):
        job, dice = self.busy_job("--step-ms", 3, **DEEP), random.Random(1)
        pids = sorted(job.all_pids())
        for _ in range(200):
            stop_for(dice.sample(pids, 3), dice.expovariate(1 / 0.04))
        self.assert_only_delay(job)

    def test_stopped_during_start_up(self):
        job = self.job().start()
        launcher = job.launchers[0].pid
        while len(pids := processes.descendants(launcher)) < MACHINES and job.steps() == 0:
            self.assertIsNone(job.launchers[0].poll())
        stop_for(pids[::3], ONLY_DELAY_S)
        self.assert_only_delay(job)

    def test_agent_stopped_as_the_job_ends(self):
        job = self.busy_job(**DEEP)
        last, agent = job.hold_at_the_end(), [job.agent_pid(INNER_MACHINE)]
        at = strike(agent, SIGSTOP)
        strike(last, SIGCONT)
        time.sleep(at + ONLY_DELAY_S - time.time())
        strike(agent, SIGCONT)
        self.assert_only_delay(job)

    def test_overloaded_core(self):
        """The whole job shares one core with 16 busy loops."""
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {sorted(cores)[os.getpid() % len(cores)]})
        job = self.job().start()
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(16)]
        os.sched_setaffinity(0, cores)
        job.advance(seconds=120)
        time.sleep(15)
        for loop in loops:
            loop.kill()
            loop.wait()
        self.assert_only_delay(job)

    def test_rank_computes(self):
        seconds = float(os.environ.get("TEST_COMPUTE_SECONDS", 15))
        job = self.busy_job("--compute-seconds", seconds)
        job.advance(25, seconds + 60)
        self.assert_only_delay(job)
