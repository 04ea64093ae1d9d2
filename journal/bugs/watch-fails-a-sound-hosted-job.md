# Under another launcher, `sluice status --watch` exits with 1 after a sound job

**Found by.** The developers. A fix caused it.

**How it shows.** The watch says that all ranks have reached `MPI_Finalize`, and exits with 1, although the job then exits with 0. It was promised to give the job's code.

**Cause.** Under another launcher the agents end at `MPI_Finalize`. At `bed7af62` the watch then exited with 0, also if a rank or a wrapper failed afterwards, which was a false success.

**Still open,** since the old bug was worse. To learn the code, some process of ours would have to outlive every task and collect all their codes. Slurm kills an agent as its node's last task ends,
PMI has no question for it, and before Linux 6.15 only a task's parent can read its code. No fix was tried.

**Test.** Expected to fail: `test_a_watch_of_a_sound_job_succeeds` in `tests/launch/output/test_true_ending.py`.
