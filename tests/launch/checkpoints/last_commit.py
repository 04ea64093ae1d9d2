"""For jobs that commit only when their end is announced."""

import re
import shutil

from checkpoints.rig import SaverTest

WAITING = {"UNTIL": "stop", "EVERY": 0, "interval": 600, "shared": "far", "name": "line"}


class LastCommitTest(SaverTest):
    def waiting(self, **more):
        """The variables for a new job, which finds nothing of an earlier one."""
        for name in "local", "far":
            shutil.rmtree(self.directory / name, ignore_errors=True)
        (self.directory / "far").mkdir()
        for name in "record", "stop":
            (self.directory / name).unlink(missing_ok=True)
        return self.variables(**{**WAITING, **more})

    def assert_other_machines_resume(self):
        self.assertTrue(self.steps("committed"), "there was no commit")
        last = self.steps("committed")[-1]
        shutil.rmtree(self.directory / "local")
        run = self.saver(STEPS=last + 1, shared="far", name="line")
        if run.code == 4:  # the job had another command
            consent = re.search(r"SLUICE_CHECKPOINT_RESUME=(\S+)", run.err)
            self.assertTrue(consent, run.err)
            run = self.saver(STEPS=last + 1, shared="far", name="line", resume=consent[1])
        self.assert_finishes(run, [last], steps=last + 1)
