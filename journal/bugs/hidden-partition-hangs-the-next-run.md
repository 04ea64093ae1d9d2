# In a hidden partition, the run after a node's reboot never starts

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** In a partition with Hidden=YES, an ordinary user's second `sluice run` of a batch script never starts, if a node has rebooted during the
first (3 of 3 runs). It says that it waits for Slurm, and holds the allocation until the time limit. That is
journal/bugs/rebooted-spare-blocks-the-next-job.md, whose fix works there only for root. The control is a partition that is not hidden.

**Promise.** The manual (a node's reboot does no harm to the job), and launching.md (the step of an earlier `sluice run` is waited for, and then
cancelled).

**Cause.** EarlierSteps::ask (src/launch/starters/earlier_steps.cpp) runs `scontrol show step`, which leaves out hidden partitions unless it is
root's or has --all. So the dead step is never seen, and no --overlap is given. By reading, a killed front's step is missed as well.

**A fix to try.** Scontrol --all. address_of (src/cli/run/slurm.cpp) needs it too.

**Test.** Expected to fail: `tests/reproductions/hidden-partition-hangs-the-next-run`, in `make test-open-bugs`.
