# Under Slurm, a node that is unreachable at the start fails the job in spite of a spare

**Found by.** An independent tester of the launcher.

**How it showed.** Calls to one node got "host unreachable", and Slurm had not noticed. After 20 s the start failed with exit code 1, even if that node was the spare. So it did if a node for ranks was silent, or its `Prolog` took 45 s.

**Cause.** All keepers are one step, which fails as a whole. Each new try asks for the same nodes.

**Still open.** If srun's exit code says that it has missed a node, `sluice run` now exits with 75, so that a script can requeue the job. Leaving the node out has not been tried; srun names it only in the text of its messages.

**Test.** In `tests/launch/under_slurm/test_slurm_unreachable_node.py`, the first test passes, and `test_the_job_starts_without_an_unreachable_spare` is expected to fail.
