# One SIGTERM still dropped unread output in silence

**Found by.** A tester who tried to break the fix of [first-sigterm-drops-finished-output](first-sigterm-drops-finished-output.md).

**How it showed.** The ranks finished and exited with 3, as a program may that asks to be run again. With a reader 3 s late, one SIGTERM left 13,501 of 30,003 lines, and nothing was said. In an allocation,
nothing was said when the grace ran out either, whatever the exit code.

**Cause.** Only exit code 0 earned the grace. srun's parent said nothing unless both of its streams had been read to their ends.

**Fix.** A first SIGTERM after the job leaves the reader the grace with any exit code. So does one during the job in an allocation, unless the job has died of it. The loss is told unless the line would have to wait for a stalled reader.

**Test.** `test_so_it_does_if_the_ranks_exit_with_a_code_of_their_own` in `tests/launch/output/test_output.py`. `test_and_the_loss_is_told_if_that_runs_out` and the test after it in `test_slurm_allocation.py`.

**Cost.** With a stalled reader, a failed run also ends up to `--grace` after a first SIGTERM. A second one ends it at once.

**Review.** With exit code 3 and a stalled reader, one SIGTERM ended the run after the grace, and the loss was told. With `--local-nodes` and the signal during the report, the reader had one second, and only the job's failure was told.
The allocation's side was only read, and its tests run.
