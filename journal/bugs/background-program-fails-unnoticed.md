# An MPI program that its wrapper did not wait for could fail unnoticed

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The wrapper was `./program > log 2>&1 &` with no `wait`, and exited before its program came to `MPI_Init`. The program called `MPI_Abort` or crashed, and `sluice run` exited with 0.

**Cause.** When all ranks have exited without `MPI_Init`, the job counts as one without MPI, and is over. What they leave behind is waited for, but its exit code is not judged.

**Fix.** After that wait, each machine looks at its ranks' boards once more. A program that has entered `MPI_Init` and not `MPI_Finalize` fails the run, with the code of its `MPI_Abort` if it has called that.
A process that sleeps before it gets to `MPI_Init`, and holds no output, is still [taken for a helper](../../docs/launching.md#output-and-input).

**Test.** `test_an_mpi_program_that_outlives_its_rank_cannot_fail_unnoticed` in `tests/launch/output/test_filters.py`.

**Cost.** None.

**Review.** No sound job failed. Wrappers put tools that have the library into the background, killed them, let them fail before `MPI_Init`, killed a nested `sluice run`, and left a second program behind; ranks did the like with `system`.
Late programs on one machine ran to their ends, and those on two failed the run with a line. A late program's exit code after `MPI_Finalize` is not judged, like that of any other leftover.
