# The variables of a job's submitter still misled three kinds of start

**Found by.** A tester who tried to break the fix of [sbatch-from-a-step-runs-on-one-node](sbatch-from-a-step-runs-on-one-node.md).

**How it showed.** After `salloc` in a batch script, a job of one machine ran on the script's node, outside the new allocation. In a batch job that a step of several tasks had submitted, a program that was started alone
was refused as "started by srun", and a `sluice run` that had been made a daemon asked for a secret.

**Cause.** The submitter's node was forgotten only along with a step. The library had its own look at the step's variables. A daemon has no ancestor of Slurm's.

**Fix.** `sluice run` and the library ask `os::is_in_a_slurm_jobs_own_shell`, which falls back on the ancestors of `SLURM_TASK_PID`. Inside a PID namespace it cannot tell, and the variables are believed.

**Test.** The two tests after `test_a_job_that_was_submitted_from_a_step_spreads_over_its_own_nodes` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** None.

**Review.** Tasks of a real step of two, below `salloc` and in a batch job, were still refused and not run alone, also as daemons or behind `env -i`. A program in `salloc`'s shell ran alone.
Not tried: a daemon whose `SLURM_TASK_PID` has since gone to a process of some batch script.
