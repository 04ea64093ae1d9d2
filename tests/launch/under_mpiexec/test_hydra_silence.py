"""Processes that fall silent under MPICH's mpiexec."""

import hosted
import hydra


class Hydra(hosted.Silence, hydra.HydraTest):
    pass
