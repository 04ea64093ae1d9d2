"""The end of a job under srun."""

import hosted
import slurm


class Slurm(hosted.EndingWithGrace, slurm.SlurmTest):
    pass
