# If node names had dots, each node seemed to be in a rack of its own

**Found by.** A reader of the code.

**How it showed.** A test with Slurm's variables showed it: both copies were behind one switch, and its loss took the checkpoint.

**Cause.** The switches were taken to end at the last dot of `SLURM_TOPOLOGY_ADDR`.

**Fix.** The node's whole name is taken off.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_dot_in_a_nodes_name_is_no_switch`.
