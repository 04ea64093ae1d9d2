"""The wait for a shutdown that has reached the ranks first covers every program, and harms none."""
# Each test runs by itself.

import signal
import sys
import time
import unittest

import processes
import ssh_hosts
from harness import subject, wait_until
from job_test import SANITIZED
from signals.test_ranks_signalled_first import shut_down_rank_first

SAVING_SCRIPT = """import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
print("ready", os.environ["PMI_RANK"], os.getpid(), os.getppid(), flush=True)
while os.environ["PMI_RANK"] == "1":
    time.sleep(0.05)"""
ABORTING_PROGRAM = """import ctypes, os, signal, time
WORLD = 0x44000000
mpi = ctypes.CDLL("libmpi.so.12")
signal.signal(signal.SIGTERM, lambda *_: mpi.MPI_Abort(WORLD, 3))
mpi.MPI_Init(None, None)
print("ready", os.environ["PMI_RANK"], os.getpid(), os.getppid(), flush=True)
while mpi.MPI_Barrier(WORLD) == 0:
    time.sleep(0.05)"""
TRAPS = 'trap : TERM; echo ready $PMI_RANK $$ $PPID; until [ -e stop.$$ ]; do sleep 0.05; done'


class OverSsh(ssh_hosts.SshTest):
    def assert_counts_as_a_shutdown(self, script):
        run = self.spread("-n", 2, sys.executable, "-c", script)
        code = shut_down_rank_first(self, [run])
        wait_until(lambda: not self.processes(), "the job to leave")
        self.assertEqual(code, 75, f"the shutdown is missed: {run.err}")

    def test_a_python_script_that_obeys_a_shutdown_is_no_success(self):
        self.assert_counts_as_a_shutdown(SAVING_SCRIPT)

    def test_a_python_wrapper_that_obeys_one_after_its_mpi_program_is_no_success(self):
        program = f"import os; assert os.system('{subject()} sum') == 0\n"
        self.assert_counts_as_a_shutdown(program + SAVING_SCRIPT)

    @unittest.skipIf(SANITIZED, "Python cannot load a sanitized library")
    def test_an_abort_that_obeys_a_shutdown_is_a_loss(self):
        self.assert_counts_as_a_shutdown(ABORTING_PROGRAM)

    @unittest.skipIf(SANITIZED, "Python cannot load a sanitized library")
    def test_a_sigabrt_that_answers_a_shutdown_is_a_loss(self):
        program = ABORTING_PROGRAM.replace("mpi.MPI_Abort(WORLD, 3)", "os.abort()")
        self.assert_counts_as_a_shutdown(program)

    def signal_after_the_scripts(self, pause_between, pause_after):
        run = self.spread("-n", 2, "sh", "-c", TRAPS)
        ranks = run.wait_ready(2)
        for (pid, _), pause in zip(ranks.values(), (pause_between, pause_after), strict=True):
            (self.directory / f"stop.{pid}").touch()
            wait_until(lambda pid=pid: not processes.status(pid), "the rank's end")
            time.sleep(pause)
        run.process.send_signal(signal.SIGTERM)
        code = run.process.wait(120)
        wait_until(lambda: not self.processes(), "the job to leave")
        self.assertEqual(code, 0, f"a finished job fails: {run.err}")

    def test_sigterm_after_the_last_script_has_ended_fails_nothing(self):
        for pause in 0, 1:
            self.signal_after_the_scripts(pause_between=0, pause_after=pause)

    def test_sigterm_after_one_host_has_ceased_to_wait_for_it_fails_nothing(self):
        self.signal_after_the_scripts(pause_between=2.5, pause_after=0)
