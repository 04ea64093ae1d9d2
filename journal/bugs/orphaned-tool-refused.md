# A tool that a rank puts in the background is refused

**Found by.** A tester who tried to break the fix of [clean-wrapper-runs-ranks-alone](clean-wrapper-runs-ranks-alone.md).

**How it showed.** Under `sluice run`, a rank called `system("(sleep 1; env -i ./tool) &")`. The tool's `MPI_Init` failed with "has cleared the environment".

**Cause.** The agent adopts orphans, so the rank is no longer among the tool's ancestors.

**Still open.** The tool then looks just like a program that a wrapper has started in the background, which must not run alone. Letting orphans
run once the job has started would let a script's second MPI program run as separate jobs, and give wrong answers.

**Test.** `test_so_does_one_that_it_puts_in_the_background` in `tests/launch/test_other_mpi.py`, which is expected to fail.
