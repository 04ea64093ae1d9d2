"""The end of a job under srun."""

import hosted
import slurm
from open_bug import open_bug


class Slurm(hosted.EndingWithGrace, slurm.SlurmTest):
    @open_bug("all-ranks-vanish-with-0")
    def test_a_wrapper_cannot_hide_the_crash_of_the_only_rank(self):
        self.assert_fails(self.wrapped("a", "PROGRAM crash; true"))
