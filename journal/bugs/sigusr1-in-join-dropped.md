# SIGUSR1 during the join was dropped

**Found by.** A tester of the operator's tools.

**How it showed.** A `sluice run` that was waiting in the join forgot the signal, so the program wrote no checkpoint. In a
Slurm allocation, the signal missed every machine that had not joined within 2 s.

**Cause.** Such signals were thrown away, because they once would have killed the new ranks.

**Fix.** They are kept like any other that comes before `MPI_Init`. In an allocation they wait until all machines have
joined.

**Test.** `test_a_user_signal_to_a_machine_that_waits_to_join_is_kept_for_the_program` in `tests/launch/signals/test_signals.py`, and
`test_a_user_signal_waits_for_machines_that_are_slow_to_start` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** A program without a handler now dies of such a signal 2 s after `MPI_Init`, as it would of a later one.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The change was read,
and no variant was tried.
