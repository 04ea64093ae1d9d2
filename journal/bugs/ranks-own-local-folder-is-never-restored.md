# If a machine's ranks had different local folders, no commit could be restored

**Found by.** An independent tester of the checkpoints.

**How it showed.** All commits succeeded, and the restart found rank 1's files lost.

**Cause.** Each rank wrote to its own `LOCAL`, and the restore looked only in the first rank's.

**Fix.** The first call fails unless every rank sees the mark that its machine's first rank has just made.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `the_ranks_of_a_machine_must_have_one_local_folder`.
