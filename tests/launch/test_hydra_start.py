"""Processes that stop while MPICH's mpiexec is starting a job."""

import hosted
import hydra


class Hydra(hosted.Starting, hydra.HydraTest):
    pass
