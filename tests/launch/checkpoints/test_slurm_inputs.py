"""Checkpoints under srun, which is no ancestor of its tasks."""

import slurm
from checkpoints.rig import SAVER, SaverTest
from job_test import SLUICE

SRUN = "srun --quiet --mpi=pmi2 -N 2"


class UnderSrun(SaverTest, slurm.SlurmTest):
    def script(self, line, **variables):
        command = "salloc", "--quiet", "-N", 2, "sh", "-c", line
        return self.start_command(*command, env=self.variables(name="survey", **variables))

    def test_its_standard_input_is_compared_and_the_manuals_script_removes_the_copies(self):
        line = f"{SRUN} {SAVER} < shot && {SRUN} --ntasks-per-node=1 {SLUICE} finished"
        (self.directory / "shot").write_text("one")
        self.assertEqual(self.script(line, LEAVE_AT=3).code, 3)
        (self.directory / "shot").write_text("two")
        self.assert_restore_fails(self.script(line), "it differs in the standard input", ranks=2)
        (self.directory / "shot").write_text("one")
        self.assert_finishes(self.script(line), [3], ranks=2)
        self.assertEqual(self.stored("machine-*"), [])
