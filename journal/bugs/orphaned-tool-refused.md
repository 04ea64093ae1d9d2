# A tool that a rank puts in the background is refused

**Found by.** A tester who tried to break the fix of [clean-wrapper-runs-ranks-alone](clean-wrapper-runs-ranks-alone.md).

**How it showed.** Under `sluice run`, a rank called `system("(sleep 1; env -i ./tool) &")`. The tool's `MPI_Init` failed with "has cleared the environment".

**Cause.** The agent adopts orphans, so the rank is no longer among the tool's ancestors.

**Fix.** `MPI_Init` leaves a mark that every descendant inherits, whatever it does to its variables and descriptors: a huge value of `RLIMIT_LOCKS`, which Linux does
not enforce (`os/ancestors.h`). It names the agent and the rank. A process that has it is a tool if its nearest launcher is that agent, and the rank is neither itself nor an ancestor. So the
ranks of a launcher that a rank starts are still refused, and so is a program that the rank becomes by `exec`.

**Test.** `test_so_does_one_that_it_puts_in_the_background` and the one after it, in `tests/launch/options/test_other_mpi.py`.

**Cost.** `ulimit -x` shows that number in a rank and its children. Where the hard limit is not unlimited, the tool is refused as before.

**What failed on the way.** Letting all orphans run once the job has started would let a script's second MPI program run as separate jobs, and give wrong answers.

**Review.** A tool ran below `setsid`, and a wrapper's second program in the background was still refused. Wrappers that set `ulimit -x` ran. An orphan below a shell that has set that limit is refused, as before the fix.
