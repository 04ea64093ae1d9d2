# One loss during a rerun's restore ended the job, although both copies were whole

**Found by.** An independent tester of the operator's tools.

**How it showed.** The hosts had other places in the list. One was lost before the second copies were made, and the restart said that the checkpoint
was lost.

**Cause.** Only a run's first restore looked at the other shelves on a host.

**Fix.** Every restore does, except among local nodes, where a lost one stands for another host.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_restart_looks_at_the_other_shelves_of_its_hosts`.
