"""However Slurm ends a job, the manual's recipes bring a last commit to the shared folder."""
# Each test runs by itself.

import contextlib
import os
import re
import signal
import time
from pathlib import Path
from unittest import mock

import network
import processes
import slurm
from checkpoints.last_commit import LastCommitTest
from checkpoints.rig import SAVER
from harness import wait_until
from job_test import BUILD, SLUICE, SOURCE

RUN = f"{SLUICE} run -n 4 --grace 25"
# No SIGTERM comes at a time limit, so none can be what has asked for a commit.
SETTINGS = """
OverTimeLimit=10
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=spot Nodes=ALL PriorityTier=0 GraceTime=300
"""


def manuals_script(nodes):
    blocks = (SOURCE / "docs/restarts.md").read_text().split("```")
    script = next(block for block in blocks if "scontrol requeue" in block).removeprefix("sh\n")
    script = script.replace("--nodes=512", f"--nodes={nodes}")
    return re.sub(r"^sluice run .*", f"{RUN} {SAVER}", script, flags=re.MULTILINE)


class Cluster(slurm.SlurmTest, LastCommitTest):
    @classmethod
    def setUpClass(cls):
        with mock.patch.object(slurm, "CONFIGURATION", slurm.CONFIGURATION + SETTINGS):
            super().setUpClass()

    def submit(self, script, *options, env=None):
        (self.directory / "job").write_text(
            script if script.startswith("#!") else f"#!/bin/sh\n{script}\n"
        )
        run = self.start_command(
            "sbatch",
            "--parsable",
            "-o",
            "out",
            "--open-mode=append",
            *options,
            "job",
            env=env or self.waiting(),
        )
        self.assert_succeeds(run)
        return run.out.strip()

    def is_listening(self):
        with contextlib.suppress(OSError, KeyError):
            return any(
                name == "sluice"
                and "SLURM_STEP_ID" in processes.environment(pid)
                and int(processes.status(pid)["SigBlk"], 16) != 0
                for pid, name in self.processes().items()
            )

    def end_all(self):
        self.cancel_jobs()
        wait_until(lambda: not self.processes(), "the job to end")

    @staticmethod
    def cancel_jobs():
        network.run("scancel", "--partition=spot")
        slurm.SlurmTest.cancel_jobs()

    def tearDown(self):
        self.end_all()
        super().tearDown()


class Limits(Cluster):
    def test_a_commit_comes_before_the_limit_under_either_launcher(self):
        for command in RUN, f"env LD_LIBRARY_PATH={BUILD}/lib srun --mpi=pmi2 -n 4":
            job = self.submit(
                f"until [ -e go ]; do sleep 0.05; done; rm go; exec {command} {SAVER}",
                "-N",
                2,
                "-n",
                4,
                "-t",
                10,
                env=self.waiting(SQUEUE_PARTITION="other"),
            )
            wait_until(lambda: network.run("squeue", "-h", "-o", "%t") == "R\n", "the job")
            network.run("scontrol", "update", f"job={job}", "EndTime=now+8")
            (self.directory / "go").touch()
            self.wait_for("committed")
            self.assertTrue(self.stored("*", "far"))
            self.end_all()
            self.assert_other_machines_resume()


class Signals(Cluster):
    def test_a_job_without_a_step_hears_what_slurm_tells_its_steps(self):
        """With proctrack/cgroup, only they and the script's shell get the last SIGTERM."""
        for start, nodes, name in (
            ("trap : TERM;", 1, "TERM"),
            ("trap : TERM;", 4, "TERM"),
            ("exec", 2, "USR1"),
        ):
            job = self.submit(f"{start} {RUN} --local-nodes {nodes} {SAVER}", "-N", 2)
            self.wait_for("running")
            wait_until(self.is_listening, "the step")
            network.run("scancel", f"--signal={name}", job)
            self.wait_for("committed")
            if name == "TERM":
                wait_until(lambda: not self.processes(), "the job to end")
                self.assert_other_machines_resume()
            self.end_all()

    def test_that_step_delays_no_other_and_ends_with_its_job(self):
        self.submit(
            f"{RUN} --local-nodes 2 {SAVER} & until [ -e go ]; do sleep 0.05; done\n"
            "srun --exclusive -n 16 true && touch stop; wait $! && touch done\n"
            "exec sleep 1000",
            "-N",
            1,
            "--exclusive",
            env=self.waiting(shared="", name=""),
        )
        wait_until(self.is_listening, "the step")
        (self.directory / "go").touch()
        wait_until((self.directory / "done").exists, "the other step and the job")
        wait_until(lambda: list(self.processes().values()) == ["sleep"], "the step to end")
        self.assertEqual((self.directory / "out").read_text(), "")

    def test_sallocs_hangup_leaves_the_grace(self):
        self.cancel_job_in_sallocs_shell("")

    def test_and_spares_a_rank_that_reads_the_terminal(self):
        self.cancel_job_in_sallocs_shell("--local-nodes 2")

    def cancel_job_in_sallocs_shell(self, options):
        keyboard, terminal = os.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        self.start_command(
            "setsid",
            "--ctty",
            "--wait",
            "salloc",
            "-N",
            2,
            "sh",
            "-c",
            # A bash that starts before salloc has given it the terminal stops itself for good.
            "until [ $(cut -d' ' -f8 /proc/$$/stat) = $$ ]; do sleep 0.05; done; "
            "exec bash --norc -i",
            env=self.waiting(),
            stdin=terminal,
            stderr=terminal,
        )
        os.write(keyboard, f"{RUN} {options} {SAVER} 2> err; echo $? > code; exit\n".encode())
        self.wait_for("running")
        network.run("scancel", "--partition=all")
        wait_until(lambda: not self.processes(), "the job to end")
        self.assertEqual((self.directory / "code").read_text(), "143\n")
        self.assert_other_machines_resume()


class Requeueing(Cluster):
    @staticmethod
    def state_of(job):
        return network.run("squeue", "-h", "-r", "-j", job, "-o", "%t").strip()

    def test_a_preempted_job_saves_and_is_requeued(self):
        job = self.submit(manuals_script(2), "-p", "spot", "--exclusive")
        self.wait_for("running")
        self.submit("true", "-N", 3, "--exclusive", env={"X": ""})
        wait_until(lambda: self.state_of(job) in ("PD", ""), "the job to leave its nodes")
        self.assertEqual(self.state_of(job), "PD", (self.directory / "out").read_text())
        self.end_all()
        self.assert_other_machines_resume()

    def test_a_preempted_job_without_a_step_is_left_for_slurm_to_requeue(self):
        network.run("scontrol", "update", "PartitionName=spot", "GraceTime=5")
        self.addCleanup(network.run, "scontrol", "update", "PartitionName=spot", "GraceTime=300")
        script = f"exec {SLUICE} run -n 4 --local-nodes 2 {SAVER}"
        job = self.submit(script, "-p", "spot", "--exclusive", "--requeue")
        self.wait_for("running")
        wait_until(self.is_listening, "its step")
        self.submit("true", "-N", 3, "--exclusive", env={"X": ""})
        wait_until(lambda: self.state_of(job) in ("PD", ""), "the job to leave its nodes")
        self.assertEqual(self.state_of(job), "PD", (self.directory / "out").read_text())
        self.end_all()

    def test_it_runs_on_although_slurm_is_still_signalling_another_node(self):
        script = f"exec {SLUICE} run -n 4 --local-nodes 2 {SAVER}"
        job = self.submit(script, "-p", "spot", "--exclusive", "-w", "node[08-09]")
        self.wait_for("running")
        wait_until(self.is_listening, "its step")
        slow = [int((Path(os.environ["SLURM_CONF"]).parent / "node09.pid").read_text())]
        processes.send_signal(slow, signal.SIGSTOP)
        try:
            self.submit("true", "-N", 3, "--exclusive", env={"X": ""})
            wait_until(lambda: self.state_of(job) != "R", "the preemption")
            time.sleep(2)
        finally:
            processes.send_signal(slow, signal.SIGCONT)
        self.assertNotIn("SIGTERM", (self.directory / "out").read_text())

    def test_a_cancelled_one_saves_and_is_not(self):
        job = self.submit(manuals_script(2))
        self.wait_for("running")
        network.run("scancel", job)
        wait_until(lambda: not self.processes() and self.state_of(job) == "", "the job to end")
        self.assert_other_machines_resume()

    def test_a_loss_in_an_arrays_last_task_leaves_the_others_running(self):
        line = "n=$SLURM_ARRAY_TASK_ID; touch up.$n; [ $n = 1 ] || sleep 1000; sh -c 'exit 75'"
        job = self.submit(manuals_script(1).replace(f"{RUN} {SAVER}", line), "--array=0-1")
        wait_until(
            lambda: (self.directory / "up.1").exists() and self.state_of(f"{job}_1") == "PD",
            "the requeue",
        )
        time.sleep(1)
        self.assertEqual(self.state_of(f"{job}_0"), "R")
