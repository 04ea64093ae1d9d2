# In an allocation, an error on the input passed for its end

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The input was a socket that was reset half-way. Rank 0 saw a clean end, and the job exited with 0.

**Cause.** The input reaches rank 0 through pipes, which cannot carry an error, and srun's parent ignored it.

**Fix.** The parent says so when the job has ended, and exits with 1. A socket that fails before its first byte does not count, since many jobs have one and want no input.

**Test.** `test_an_error_on_the_input_does_not_pass_for_its_end` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** Input is read ahead, so a run can fail for an error that rank 0 would never have reached.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. A TCP connection that was reset after 10, 4,096, 4,097 or 300,000 bytes failed the run, with all of them delivered. It did not
fail a job that read nothing, nor did a closed or write-only input. A folder does, as the cost says. A reset before the first byte passes for an empty input even if rank 0 reads, which the guide now says.
