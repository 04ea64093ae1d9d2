# The ranks of a silent first agent called its deputy 12 s before that would speak

**Found by.** A tester who tried to break the fix of [ranks-leave-before-their-agent-is-given-up](ranks-leave-before-their-agent-is-given-up.md).

**How it showed.** Under `srun`, the first agent was stopped for good. The second was killed 14 s later, or under `--kill-on-bad-exit` only paused from 15 to 24.5 s. The job failed without a line. At `1c29f27` the line was out by then.

**Cause.** The ranks made [their call](lost-deputy-leaves-no-line.md) after 8 s, and relied on its answer. But the deputy now bears a silence for 20 s.

**Fix.** They call after 18 s, or 8 s after their agent's death if that is sooner (`rank/watchdog.cpp`).

**Test.** `test_the_cause_is_told_if_the_deputy_dies_while_it_waits_out_a_silence` in `tests/launch/under_slurm/test_slurm_second_fault.py`.

**Cost.** None.

**What failed on the way.** Nothing was built for a first agent that has died among more than two. Its deputy speaks after 11 s or after 20 s, by its place in the tree, so the call stays early, and
[that gap stays open](lost-deputy-leaves-no-line.md).

**Review.** Under `srun` both cases now give one line, which names machine 0. So does a stop of both agents of two, also under `mpiexec` and Open MPI's `mpirun`. The gap after a death showed under all three, and now has a test.
