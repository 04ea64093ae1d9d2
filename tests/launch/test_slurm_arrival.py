"""Ranks that are slow or lost before MPI_Init, under srun."""

import hosted
import slurm


class Slurm(hosted.ArrivingByPmi, slurm.SlurmTest):
    pass


class SlurmPmix(hosted.Arriving, slurm.SlurmTest):
    PROTOCOL = "pmix"
