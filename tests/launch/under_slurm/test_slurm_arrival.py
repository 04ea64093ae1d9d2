"""Ranks that are slow or lost before MPI_Init, under srun."""

import hosted
import slurm
from harness import subject, wait_until


class Slurm(hosted.ArrivingByPmi, slurm.SlurmTest):
    def test_with_kill_on_bad_exit_a_host_that_lacks_the_program_ends_the_job(self):
        script = f"[ $PMI_RANK = 1 ] && exec /not/mounted/program; exec {subject()} sum"
        run = self.launch("ab", "--kill-on-bad-exit", "sh", "-c", script, env=hosted.LIBRARY)
        self.assertNotEqual(run.code, 0)
        wait_until(lambda: not self.processes(), "the job to end")


class SlurmPmix(hosted.Arriving, slurm.SlurmTest):
    PROTOCOL = "pmix"
