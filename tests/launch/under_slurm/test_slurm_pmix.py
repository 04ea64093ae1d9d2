"""Jobs that `srun --mpi=pmix` starts."""

import pmix
import slurm


class Slurm(pmix.Pmix, slurm.SlurmTest):
    PROTOCOL = "pmix"
