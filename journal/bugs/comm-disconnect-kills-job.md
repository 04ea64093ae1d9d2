# MPI_Comm_disconnect ended the job

**How it showed.** `python -m mpi4py.futures`, which spawns nothing, was ended as it shut down.

**Cause.** The function was listed as unsupported, with those that connect jobs.

**Fix.** It waits for the communicator's requests, freed ones too, then for the other ranks, and frees the communicator.

**Test.** `e2e.requests.Requests.disconnect`.

**Cost.** None.

**Review.** The reproduction and the tests pass. 87 jobs with random freed sends of three modes and freed receives on
three communicators had every message when the call returned, also on a slow link and with libfabric.
