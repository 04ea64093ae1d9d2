"""P6 under load when MPICH's mpiexec starts the ranks, dealt to the machines in turn."""

import functools
import os
import subprocess
from signal import SIGKILL, SIGSTOP, SIGUSR1

import processes
from job_test import BUILD, HYDRA
from recorded_job import (CLIENT, FLOOD, MACHINES, ONLY_DELAY_S, POOL, RANKS, SEND_LIMIT, FaultTest,
                          RecordedJob, machine_named, stop_for, strike)

RANK, COLLECTOR, MACHINE, ROOT = 7, 12, 5, 0


class HostedJob(RecordedJob):
    def start(self, machines=range(MACHINES)):
        command = [*HYDRA, "-disable-auto-cleanup",
                   "-hosts", ",".join(f"host{machine}" for machine in machines), "-n", RANKS,
                   BUILD / "tests" / CLIENT, self.folder, *FLOOD]
        with open(self.folder / "machine-0.log", "w") as log:
            self.launchers[0] = subprocess.Popen(
                [str(word) for word in command], cwd=self.folder, stdin=subprocess.DEVNULL,
                stdout=log, stderr=log,
                env={**os.environ, "SLUICE_POOL": str(POOL), "SLUICE_SEND_LIMIT": str(SEND_LIMIT),
                     "SLUICE_REPORT": "report-0.json"})
        return self

    @functools.cached_property
    def agents(self):
        """Machine m's agent was started by rank m."""
        pids = [pid for pid in processes.descendants(os.getpid())
                if processes.status(pid).get("Name") == "sluice-agent"]
        return {int(processes.environment(pid)["PMI_RANK"]): pid for pid in pids}

    def agent_pid(self, machine):
        return self.agents[machine]


class UnderHydra(FaultTest):
    def busy_job(self):
        job = HostedJob(self.scratch / "job").start().advance()
        self.assertEqual(sorted(job.agents), list(range(MACHINES)))
        return job

    def strike_rank(self, rank, number, what):
        job = self.busy_job()
        self.assert_fatal(job, strike(job.rank_pids([rank]), number), [rank], f"rank {rank} {what}")

    def strike_agent(self, machine, number):
        job = self.busy_job()
        self.assert_fatal(job, strike([job.agent_pid(machine)], number), [], machine_named(machine))

    def test_collector_killed(self):
        self.strike_rank(COLLECTOR, SIGKILL, "ended")

    def test_rank_exits_early(self):
        self.strike_rank(RANK, SIGUSR1, "ended")

    def test_rank_stopped_for_good(self):
        self.strike_rank(RANK, SIGSTOP, "has been stopped")

    def test_agent_killed(self):
        self.strike_agent(MACHINE, SIGKILL)

    def test_root_agent_stopped_for_good(self):
        self.strike_agent(ROOT, SIGSTOP)

    def test_agent_stopped_briefly(self):
        job = self.busy_job()
        stop_for([job.agent_pid(MACHINE)], ONLY_DELAY_S)
        self.assert_only_delay(job)
