"""An end that a scheduler announces brings a last commit. LSF and squeue are stand-ins here."""
# Each test runs by itself.

import os
import signal
import sys
import time

import processes
from checkpoints.last_commit import LastCommitTest
from checkpoints.rig import SAVER
from harness import subject, wait_until
from job_test import BUILD, HYDRA, SANITIZED, SLUICE

LSF = {"LSB_JOBID": 7}
WRAPPER = ("sh", "-c", '"$0" | cat')
FORMS = {
    "one machine": (SLUICE, "run", "-n", 4, "--grace", 600, SAVER),
    "a front": (SLUICE, "run", "-n", 4, "--grace", 600, "--local-nodes", 4, SAVER),
    "wrappers": (SLUICE, "run", "-n", 4, "--grace", 600, "--local-nodes", 2, *WRAPPER, SAVER),
}
UNDER_HYDRA = (*HYDRA, "-hosts", "a:2,b:2", "-n", 4, SAVER)
NO_CHILD = """
import ctypes, os, pathlib, signal, sys, time
mpi = ctypes.CDLL(sys.argv[1] + "/libmpich.so.12", ctypes.RTLD_GLOBAL)
library = ctypes.CDLL(sys.argv[1] + "/libsluice-checkpoint.so")
signal.signal(signal.SIGCHLD, lambda *_: print("SIGCHLD"))
mpi.MPI_Init(None, None)
assert library.sluice_checkpoint_restore(ctypes.byref(ctypes.c_char_p())) == 0
while not pathlib.Path("asked").exists():
    time.sleep(0.01)
try:
    print("a child", os.waitpid(-1, os.WNOHANG))
except ChildProcessError:
    pass
mpi.MPI_Finalize()
"""


class Signals(LastCommitTest):
    def running(self, command, **variables):
        run = self.start_command(*command, env=self.waiting(**variables))
        self.wait_for("running")
        return run

    def test_lsfs_sigint_is_a_stop(self):
        for form, command in FORMS.items():
            with self.subTest(form):
                run = self.running(command, **LSF)
                run.signal_every_process(signal.SIGINT)
                self.assertGreater(run.code, 0)
                self.assert_other_machines_resume()

    def test_so_it_is_under_another_launcher(self):
        run = self.running(UNDER_HYDRA, **LSF)
        run.process.send_signal(signal.SIGINT)
        self.assertNotEqual(run.code, 0)
        self.assert_other_machines_resume()

    def test_its_sigterm_then_is_no_second_request(self):
        for nodes in (), ("--local-nodes", 2):
            run = self.start(
                "-n",
                2,
                *nodes,
                "--grace",
                600,
                "--silence-limit",
                60,
                subject(),
                "checkpoint",
                env={"LSB_JOBID": "7"},
            )
            ranks = [pid for pid, _ in run.wait_ready(2).values()]
            processes.send_signal(ranks[:1], signal.SIGSTOP)  # its checkpoint takes a while
            run.signal_every_process(signal.SIGINT)
            time.sleep(2.2)
            run.signal_every_process(signal.SIGTERM)
            time.sleep(0.3)
            processes.send_signal(ranks[:1], signal.SIGCONT)
            self.assertEqual((run.code, len(run.lines("checkpoint"))), (143, 2), run.err)

    def test_a_warning_by_sigusr2_brings_a_last_commit_and_the_job_goes_on(self):
        for form, scheduler in zip(FORMS, (LSF, {"SGE_TASK_ID": "undefined"}, LSF), strict=True):
            with self.subTest(form):
                run = self.running(FORMS[form], **scheduler)
                run.signal_every_process(signal.SIGUSR2)
                self.wait_for("committed")
                self.assertIsNone(run.process.poll())
                everybody = self.processes()
                for number in signal.SIGSTOP, signal.SIGKILL:  # so that none can still save
                    processes.send_signal(everybody, number)
                wait_until(lambda: not self.processes(), "the job to end")
                self.assert_other_machines_resume()

    def test_elsewhere_sigint_ends_the_job_at_once(self):
        run = self.running(FORMS["a front"])
        run.process.send_signal(signal.SIGINT)
        self.assertEqual((run.code, self.events("committed")), (130, []))


class Limits(LastCommitTest):
    def squeue(self, script):
        """The variables of a job of Slurm's with such an squeue."""
        path = self.directory / "squeue"
        path.write_text(f"#!/bin/sh\necho $PMI_RANK >> asked\n{script}\n")
        path.chmod(0o755)
        return {"SLURM_JOB_ID": "7", "PATH": f"{self.directory}:{os.environ['PATH']}"}

    def test_sluices_own_under_another_launcher(self):
        variables = self.waiting(SLUICE_TIME_LIMIT=8, SLUICE_GRACE=600)
        began = time.monotonic()
        # SIGTERM cannot be what asks for the commit.
        run = self.start_command(
            *UNDER_HYDRA[:-1], "env", "--block-signal=TERM", SAVER, env=variables
        )
        self.wait_for("committed")
        self.assertGreater(time.monotonic() - began, 4, "it was not the limit that asked")
        (self.directory / "stop").touch()
        run.process.wait(60)
        wait_until(lambda: not self.processes(), "the job to end")
        self.assert_other_machines_resume()

    def test_only_the_commits_before_slurms_latest_limit_are_the_last(self):
        def move_limit(seconds):
            (self.directory / "new").write_text(f"17 1\n7 {int(time.time()) + seconds}\n70 1\n")
            (self.directory / "new").rename(self.directory / "end")

        def lasts():
            return run.err.count("will not outlast")

        move_limit(3)
        run = self.start_command(
            *FORMS["a front"], env=self.waiting(shared="", **self.squeue("cat end"))
        )
        wait_until(lambda: lasts() == 1, "the commit before the first limit")
        move_limit(20)
        time.sleep(4)
        run.process.send_signal(signal.SIGUSR1)
        self.wait_for("committed", 8)
        self.assertEqual(lasts(), 1)
        wait_until(lambda: lasts() == 2, "the commit before the second limit")
        (self.directory / "stop").touch()
        self.assertEqual((run.code, len(self.steps("committed"))), (0, 3), run.err)
        self.assertEqual(set((self.directory / "asked").read_text().split()), {"0"})

    def test_an_squeue_that_hangs_or_talks_nonsense_harms_no_job(self):
        for script in (
            "sleep 1000; exit",
            "echo 7 NONE; echo 7 -5; echo 7 99999999999999999; echo 7; exit 1",
        ):
            (self.directory / "asked").unlink(missing_ok=True)
            run = self.start_command(
                *FORMS["a front"], env=self.waiting(shared="", name="", **self.squeue(script))
            )
            self.wait_for("running")
            wait_until((self.directory / "asked").exists, "the question")
            time.sleep(0.5)
            (self.directory / "stop").touch()
            self.assert_succeeds(run)
            self.assertEqual(self.events("committed"), [])

    def test_the_program_sees_nothing_of_the_question(self):
        if SANITIZED:
            self.skipTest("Python has no sanitizer")
        run = self.start(
            "-n",
            1,
            sys.executable,
            "-c",
            NO_CHILD,
            BUILD / "lib",
            env=self.squeue("exec sleep 1000"),
        )
        self.assert_succeeds(run)
        self.assertEqual(run.out, "")
