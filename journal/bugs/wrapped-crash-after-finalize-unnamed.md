# A program that was killed below a wrapper after `MPI_Finalize` got no line

**Found by.** A tester who tried to break the fix of [wrapped-rank-stopped-hangs](wrapped-rank-stopped-hangs.md).

**How it showed.** The job exited with 137 and gave no cause, and `launch.stages` failed in every run.

**Cause.** Since [exit-255-after-finalize-kills-others](exit-255-after-finalize-kills-others.md) a wrapper's code no longer stands for a signal, and
the agent did not ask how the program itself had ended once the job had finalized.

**Fix.** It asks then too. The crash counts if the wrapper has passed its code on, so a wrapper can still forgive it.

**Test.** `test_killed` and `test_a_wrapper_may_forgive_a_crash_after_finalize` in `tests/launch/failures/test_stages.py`.

**Cost.** None. Before Linux 6.15 the agent cannot learn the signal, and the job exits with the wrapper's code and no line.

**Review.** The reproduction and the tests pass. The change was read, and no variant was tried.
