# `srun` exited with 0 after the last rank had crashed behind a wrapper

**Found by.** A reviewer of the known issues. It was the second open case of [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).

**How it showed.** The only rank crashed in `srun sh -c './prog; echo done'`, and `srun` often exited with 0.

**Cause.** Slurm listens to a machine only while one of its tasks is left. The shell exited before the agent had had a turn to hold it.

**Fix.** The kernel holds it (`launch/hosted/wrapper_stop.h`). The ranks of a machine alone have the writing end of a pipe. For each wrapper the agent opens a reader with `O_ASYNC`, whose signal is SIGSTOP.
A dying process closes its files before its parent can learn of its death, so the last rank's wrapper stops first. The agent then traces one wrapper as before, and continues them all.
A rank's forked children close the pipe, since they would otherwise keep it open. At a load of 200 a child had not run yet when its parent crashed, and `srun` exited with 0. So a wrapped rank's `fork` now waits for that, for up to 10 s, and the test delays the child. A rank that is killed within that wait, or that has a child of a bare `clone`, can still be hidden. Other launchers listen for as long as the agent holds the ranks' output, and need none of this.

**Other ways.** A first trial armed each rank's socket to the agent. But `MPI_Finalize` shuts that socket too, so it stopped the wrappers of every sound job for a while. With the pipe, a sound job sends no signal.

**Test.** Four in `tests/launch/under_slurm/test_slurm_hidden_losses.py`, from `test_a_script_cannot_hide_the_only_ranks_death_from_a_slow_agent` on. The first reproduction gave a failure's code in 20 of 20 runs.

**Cost.** One descriptor for each wrapper. If the agent is killed between the ranks' death and its next turn, nobody continues the wrappers, and `srun` waits unless another machine aborts the job. The kernel could continue them at the agent's death too, but that would
turn the wait into exit code 0.
