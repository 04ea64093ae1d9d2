# `sluice finished` deleted the checkpoint of a job that was stopped before `MPI_Init`

**Found by.** An independent tester of [the fix for that stop](hosted-stop-outside-mpi-exits-0.md).

**Cause.** The exit code was mended after the checkpoint library had marked the job's end.

**Fix.** `MPI_Init` leaves word of the stop in a variable, and the library then sets no mark.

**Test.** `nor_does_it_pass_for_finished` in `tests/launch/signals/test_outside_mpi.py`.
