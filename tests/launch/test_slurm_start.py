"""Processes that stop while srun is starting a job."""

import hosted
import slurm


class Slurm(hosted.Starting, slurm.SlurmTest):
    pass
