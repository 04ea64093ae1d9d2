# Under Slurm, a node that is unreachable at the start fails the job in spite of a spare

**Found by.** An independent tester of the launcher.

**How it showed.** Calls to one node got "host unreachable", and Slurm had not noticed. After 20 s the start failed with exit code 1, even if that node was the spare. So it did if a node for ranks was silent, or its `Prolog` took 45 s.

**Cause.** All keepers are one step, which fails as a whole. Each new try asks for the same nodes.

**Fix.** A node that srun still misses after 20 s of tries is left out of the next step, as if Slurm had given it up. If too few are left, `sluice run` exits with 75, so that a script can requeue the job.
srun names the node only in the text of a message. So a name counts only if the allocation has it, and without one the start fails with 75.
[One case remains](silent-node-still-fails-the-start.md).

**Test.** `tests/launch/under_slurm/test_slurm_unreachable_node.py`, with Slurm 22.05.

**Cost.** That node is no spare for this job, even if it comes back. A start that fails for good takes 3 s longer.
