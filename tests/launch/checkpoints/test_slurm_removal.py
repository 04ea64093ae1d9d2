"""An srun that has lost a node kills its step as soon as it runs, so it must not run too early."""

import contextlib
import os
import signal
from pathlib import Path

import processes
import slurm
from checkpoints.rig import SAVER, SaverTest
from harness import wait_until
from job_test import SLUICE


class Removal(slurm.SlurmTest, SaverTest):
    def named(self, name):
        return [pid for pid, each in self.processes().items() if each == name]

    def is_writing(self, path):
        for pid in self.named("sluice"):
            with contextlib.suppress(OSError):
                if any(each.readlink() == path for each in Path(f"/proc/{pid}/fd").iterdir()):
                    return True
        return False

    def test_srun_stays_stopped_until_the_keepers_have_removed_their_copies(self):
        report = self.directory / "report"
        os.mkfifo(report)
        report.chmod(0o666)
        pipe = os.open(report, os.O_RDWR | os.O_NONBLOCK)
        self.addCleanup(os.close, pipe)
        run = self.start_command("salloc", "--quiet", "--no-kill", "-N", 2, SLUICE, "run", "-n", 2,
                                 "--restarts", 1, "--report", report, SAVER,
                                 env=self.variables(UNTIL="stop", EVERY=2))
        self.wait_for("committed", 2)
        with contextlib.suppress(BlockingIOError):  # so that the front waits before its last word
            while True:
                os.write(pipe, bytes(4096))

        def is_srun_stopped():
            return any(processes.status(pid).get("State", "")[:1] in ("T", "t")
                       for pid in self.named("srun"))

        wait_until(is_srun_stopped, "srun to be held")
        (self.directory / "stop").touch()
        self.wait_for("finished", 2)
        wait_until(lambda: self.is_writing(report), "the report")
        slow, other = self.named("sluice-keeper")
        processes.send_signal([slow], signal.SIGSTOP)
        os.read(pipe, 1 << 20)
        wait_until(lambda: other not in self.named("sluice-keeper"), "the other keeper's end")
        was_held = is_srun_stopped()
        processes.send_signal([slow], signal.SIGCONT)
        self.assertEqual((run.code, was_held, self.stored("machine-*")), (0, True, []), run.err)
