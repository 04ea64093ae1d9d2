"""The end of a job under Open MPI's mpirun."""

import hosted
from under_mpiexec import test_open_mpirun


class OpenMpirun(hosted.Ending, test_open_mpirun.OpenMpirunTest):
    pass
