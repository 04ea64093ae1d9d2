"""Ranks that are slow or lost before MPI_Init, under Open MPI's mpirun."""

import hosted
from under_mpiexec import test_open_mpirun


class OpenMpirun(hosted.Arriving, test_open_mpirun.OpenMpirunTest):
    SPARE_SURVIVORS = []
