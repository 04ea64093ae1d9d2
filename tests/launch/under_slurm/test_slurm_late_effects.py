"""A fault that an allocation has outlived must do no harm later."""
# Each test runs by itself.

import os
import signal
import time

import network
import processes
import slurm
from harness import subject, wait_until
from job_test import SLUICE

WITH_A_SPARE = (SLUICE, "run", "-n", 2, "--restarts", 1, "--spares", 1, "--time-limit", 30)


class LateEffects(slurm.SlurmTest):
    def allocate(self, script, *command):
        return self.start_command("salloc", "--quiet", "--no-kill", "-N", 3, "sh", "-c", script,
                                  "sh", *command)

    def assert_ends_well(self, run):
        code = run.process.wait(200)
        wait_until(lambda: not self.processes(), "Slurm to end the job's processes")
        self.assertEqual(code, 0, run.err)

    def test_the_users_filters_for_squeue_do_not_hide_a_lost_node(self):
        run = self.allocate('echo allocated; until [ -e go ]; do sleep 0.1; done; exec "$@"',
                            "env", "SQUEUE_STATES=PD", *WITH_A_SPARE, subject(), "sum")
        wait_until(lambda: run.out, "the allocation")
        network.run("scontrol", "update", f"NodeName={slurm.NODES['b']}", "State=DOWN", "Reason=x")
        wait_until(lambda: network.run("squeue", "-h", "-o", "%D") == "2\n", "the loss")
        (self.directory / "go").touch()
        self.assert_ends_well(run)

    def test_a_job_starts_after_one_whose_spare_has_forgotten_the_step(self):
        run = self.allocate('"$1" run -n 2 --restarts 1 --spares 1 "$2" until stop; shift 2; "$@"',
                            SLUICE, subject(), *WITH_A_SPARE, subject(), "sum")
        run.wait_ready(2)
        wait_until(lambda: self.named("srun", ("T", "t")), "srun to be stopped")
        wait_until(lambda: len(self.named("sluice-keeper")) == 3, "the spare")
        spare = min(self.named("sluice-keeper"), key=lambda pid: len(processes.descendants(pid)))
        daemon = processes.Pid(processes.status(spare)["PPid"])
        processes.send_signal([daemon, *processes.descendants(daemon)], signal.SIGKILL)
        (self.directory / "stop").touch()
        self.assert_ends_well(run)

    def test_a_job_outlives_being_continued_after_a_reset_of_sruns_connections(self):
        run = self.allocate('"$@"', SLUICE, "run", "-n", 3, subject(), "until", "stop")
        run.wait_ready(3)
        (srun,) = wait_until(lambda: self.named("srun", "t"), "srun to be held")
        wait_until(lambda: all(processes.status(thread)["State"][0] == "t"
                               for thread in os.listdir(f"/proc/{srun}/task")), "its threads")
        for line in network.run("ss", "-Htnp", "state", "established").splitlines():
            if f"pid={srun}," in line:
                own, peer = line.split()[2:4]
                network.run("ss", "--kill", "-Htn", "src", peer, "dst", own)
        # Slurm continues a suspended job's processes in any order.
        front = processes.Pid(processes.status(srun)["PPid"])
        processes.send_signal([front], signal.SIGSTOP)
        processes.send_signal([srun], signal.SIGCONT)
        time.sleep(3)
        processes.send_signal([front], signal.SIGCONT)
        (self.directory / "stop").touch()
        self.assert_ends_well(run)

    def named(self, name, state=""):
        found = {pid: processes.status(pid) for pid in self.processes()}
        return [pid for pid, status in found.items()
                if status.get("Name") == name and status["State"].startswith(state)]
