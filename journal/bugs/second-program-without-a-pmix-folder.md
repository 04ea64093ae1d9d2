# Without the PMIx launcher's folder, a script's second program is not refused

**Found by.** The author of the fix of [second-program-under-pmix](second-program-under-pmix.md), from which it is left over.

**How it showed.** Each task of Open MPI's `mpirun` unset `PMIX_SERVER_TMPDIR` and ran two MPI programs in turn. The second was not refused, and could fail
with "calling this machine's agent: Connection refused".

**Cause.** The first program has nowhere to leave its claim.

**Fix.** The claim is also left with the task's scripts above the program, as a number in their limit on file locks, which Linux ignores (`pmi/pmix_claim.cpp`). So it
outlives the program and goes with the task.

**Still open** if each program has a PID namespace of its own and no folder. It then shares nothing with its task but the standard streams. In a folder such as `/tmp` nobody would remove a claim, and
an old one could refuse a sound job. The launcher's own store will not do, since what a second program finds there varies from run to run.

**Test.** `test_a_second_program_is_refused_also_without_the_launchers_folder` in `tests/launch/under_mpiexec/test_nested.py`. The test after it is expected to fail.

**Cost.** Under a PMIx launcher, `ulimit -x` in a task's script shows a huge number after its program has run.

**What failed on the way.** A lock on one byte of the standard streams did refuse the second program, also from a container. It was taken out again, because it would block for ever a sound program that locks
the whole of its output with `lockf`, and any process of the host that locks `/dev/null`.

**Review.** It was read, and `tests/launch/under_mpiexec/test_nested.py` was run. The claim stops at the first ancestor that is not of the task, so it reaches neither the launcher nor the user's shell, and it differs for each job and rank. No new case was tried.
