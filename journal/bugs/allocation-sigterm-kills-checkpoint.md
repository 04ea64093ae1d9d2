# In a Slurm allocation, SIGTERM killed the ranks at once

**How it showed.** SIGTERM to a `sluice run` that had spread itself over an allocation gave 0 of 4 checkpoints and no
report. One Ctrl-C did nothing.

**Cause.** The process had become srun, which answers SIGTERM by killing every task.

**Fix.** `launch/allocation/`. The process stays as srun's parent, and srun runs in a session of its own. Each node's
`sluice run` tells its process id through its output. A signal is relayed by a short second step, which signals only
those processes; `scancel --signal` would reach wrappers and filters too. A relayed SIGTERM travels as a real-time
signal, so that it does not count as a second one where Slurm has signalled everybody.

**Test.** `tests/launch/under_slurm/test_slurm_allocation.py`: the three tests of signals.

**Cost.** One more process, and one more Slurm step for each signal. It needs `srun --overlap`, which Slurm has had as
long as `--whole`. If Slurm cannot start that step, the signal does not arrive, and the job is killed 30 s after the
grace.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. `scancel
--signal=USR1` gave all checkpoints, the codes of an abort and of a missing program came through, and `kill -9` of the parent
ended the ranks. The fix had [stopped jobs in the background](allocation-stops-in-background.md), and [dropped an early
SIGUSR1](sigusr1-in-join-dropped.md).
