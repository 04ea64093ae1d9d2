"""The end of a job under `srun --mpi=pmix`."""

import hosted
import slurm


class Slurm(hosted.Ending, slurm.SlurmTest):
    PROTOCOL = "pmix"
