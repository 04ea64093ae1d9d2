# `-ppn N` gave a host N ranks for each time that it was named

**Found by.** An independent tester of the operator's tools.

**How it showed.** `mpiexec -ppn 2 -hosts a,b,a,b` ran four ranks on each host.

**Cause.** The limit went by the list's entries, which [an earlier fix](repeated-hosts-out-of-order.md) had ceased to merge. bed7af62 is right.

**Fix.** With `-ppn`, each host counts once.

**Test.** `test_ppn_counts_a_host_that_is_named_again_once` in `tests/launch/hosts/test_placement.py`.

**Cost.** None.
