# Without the PMIx launcher's folder, a script's second program is not refused

**Found by.** The author of the fix of [second-program-under-pmix](second-program-under-pmix.md), from which it is left over.

**How it showed.** Each task of Open MPI's `mpirun` unset `PMIX_SERVER_TMPDIR` and ran two MPI programs in turn. The second was not refused, and could fail
with "calling this machine's agent: Connection refused".

**Cause.** The first program has nowhere to leave its claim.

**Still open.** A claim has to outlive the program and go with the job. In a folder such as `/tmp` nobody would remove it, and an old one could refuse a sound job.
The launcher's own store will not do, since what a second program finds there varies from run to run.

**Test.** `test_a_second_program_is_refused_also_without_the_launchers_folder` in `tests/launch/test_nested.py`, which is expected to fail.
