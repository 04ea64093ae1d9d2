# In salloc's shell, a job of one machine ran outside its allocation

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** After `salloc -N1`, or with `-n 1`, the ranks ran on the host of salloc's shell, without a word.

**Cause.** srun was used only for several machines, as if the shell were always on a node.

**Fix.** It is also used if Slurm has not named this host as a node, in `SLURMD_NODENAME`.

**Test.** `test_a_job_of_one_machine_runs_on_a_node` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** Such a job is now a step, and rank 0's input is a pipe and not the terminal. `--local-nodes 1` gives the
old behaviour.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. After `salloc -N1`, `mpiexec`, `sluice check` and a job of two programs ran, and five kinds of failure
gave the right code and report. But two such jobs [no longer ran side by side](one-machine-jobs-wait-for-each-other.md). As in any job through srun,
an argument such as `<(...)` now names no file.
