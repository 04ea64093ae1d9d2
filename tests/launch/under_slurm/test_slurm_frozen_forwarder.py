"""A job should start although a node that passes srun's launch on to others is frozen."""

import os
import signal
from pathlib import Path
from unittest import mock

import network
import processes
import slurm
from harness import subject, wait_until
from job_test import SLUICE
from open_bug import open_bug

SCRIPT = 'echo allocated; until [ -e staged ]; do sleep 0.1; done; "$@"; echo code $?'


class FrozenForwarder(slurm.SlurmTest):
    @classmethod
    def setUpClass(cls):
        with mock.patch("slurm.CONFIGURATION", slurm.CONFIGURATION + "TreeWidth=1\n"):
            super().setUpClass()

    @open_bug("silent-node-still-fails-the-start", "the start has failed")
    def test_the_spare_takes_its_place(self):
        job = (SLUICE, "run", "-n", 2, "--restarts", 1, "--spares", 1, subject(), "sum")
        run = self.start_command("salloc", "-Q", "-k", "-N", 3, "sh", "-c", SCRIPT, "sh", *job)
        wait_until(lambda: run.out, "the allocation")
        node = slurm.NODES["b"]
        slurmd = processes.Pid(Path(os.environ["SLURM_CONF"]).with_name(f"{node}.pid").read_text())
        processes.send_signal([slurmd], signal.SIGSTOP)
        (self.directory / "staged").touch()
        try:
            [line] = processes.wait_until(lambda: run.lines("code "), 400, "the start to end")
        finally:
            # If it woke, it would launch the finished job's step, and leave a slurmstepd behind.
            processes.send_signal([slurmd], signal.SIGKILL)
            network.run("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=dead")
            self.cancel_jobs()
            self.kill_what_is_left()
        self.assertEqual(line, "code 0", f"the start has failed: {run.err}")
