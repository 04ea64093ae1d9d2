# Under another launcher, every rerun timed out while it waited for a long term

**Found by.** An independent tester of [the lease under other launchers](../written-term.md#under-other-launchers), which caused it.

**How it showed.** With `SLUICE_GRACE=300`, a stale pulse counted for 325 s. A machine's other ranks gave up `MPI_Init` after 5 minutes, so the file stayed, and the next rerun began to count anew.

**Fix.** The default wait in `MPI_Init` covers the job's own limit and grace. If the user's `SLUICE_JOIN_TIMEOUT` is shorter than the term, the start is still refused, now with the value that it needs and the folder that may be removed.

**Test.** `test_a_start_that_cannot_wait_out_the_term_names_the_cure` in `tests/launch/under_mpiexec/test_hosted_reruns.py`. The longer default was checked once with the tester's script, which takes 6 minutes.
