# Under `srun --mpi=pmix`, a rank's crash has the survivors killed as they save

**Found by.** An independent tester of the operator's tools.

**How it showed.** One rank was killed in a job on two or three nodes, without `--kill-on-bad-exit`. Rank 0 needed 3 s to save its results after its error. Slurm cancelled the step before that,
in 14 of 14 runs under `proctrack/cgroup` and 10 of 11 under `proctrack/pgid`. Rank 0 saved under `--mpi=pmi2`, on one node, if every task stayed for 5 s after its program, and under `proctrack/linuxproc`.

**Cause.** From the code and those controls: when a node's last task ends, Slurm kills what is left there, and so the PMIx bridge. After a failure the agent finalizes that only at the end of
`ExitGuard::see_failure_through`, once its ranks are gone. Slurm's plugin kills the step if a client leaves without finalizing.

**Fix.** Under `srun` the bridge says goodbye as soon as the job has started, as the machine's other ranks do. It calls Slurm anew only to abort the job.
Finalizing early only where no task is a wrapper was the first plan. It would have missed a wrapper that passes its rank's code on at once.

**Test.** The first two of `tests/launch/under_slurm/test_slurm_last_task.py` fail without the fix. The third shows that the abort still works.

**Cost.** An abort needs a second `PMIx_Init` in the bridge. If that fails, the agent still kills the wrapper that it holds, so `srun` fails.
