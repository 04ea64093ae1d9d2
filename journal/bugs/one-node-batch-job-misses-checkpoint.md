# A batch job of one machine misses Slurm's signals, and its checkpoint

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The script was `sluice run -n 2 ./prog; echo $?`. On two nodes `scancel --signal`, `#SBATCH --signal` and a plain `scancel` each gave a checkpoint. On one node the first two reached nobody, and the last
killed the ranks at once under `proctrack/pgid`. It is the same at `1c29f27`.

**Cause.** A job of one machine runs within the batch script, and is no step. Slurm signals only steps unless it is told otherwise, and kills what the script has started as soon as its shell has died of SIGTERM.

**Still open.** No process in the script is sent the first two signals, so only a step can get them. With `exec sluice run`, a plain `scancel` and `scancel --batch --signal` each gave a checkpoint.
So did `srun -N1 -n1 sluice run`, without `--batch`.

**Test.** `test_slurms_signal_reaches_a_batch_job_of_one_node` in `tests/launch/under_slurm/test_slurm_allocation.py` is expected to fail. The test after it shows the way with `exec`.

**Cost.** None.

**What failed on the way.** Such a job was run as a step, as it is from salloc's shell. Both kinds of `scancel` then gave the checkpoint. But jobs that work now failed, since a step inherits no descriptors: `./prog <(zcat in.gz)` found no file, and so
did a write to `3> file`. A loop of many short jobs would also use up the allocation's steps. Using a step only where no further descriptor is open would mend the first of these but not the second, and has not been tried.

**Closed.** See [naming-a-job](../naming-a-job.md).
