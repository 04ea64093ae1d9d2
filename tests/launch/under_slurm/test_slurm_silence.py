"""Processes that fall silent under srun."""

import hosted
import slurm


class Slurm(hosted.Silence, slurm.SlurmTest):
    pass
