# Under another launcher, a lost agent's ranks left before anybody had told the cause

**Found by.** A review of all changes since 1c29f27. It came with the fix of [short-faults-add-up](short-faults-add-up.md).

**How it showed.** Under `srun --kill-on-bad-exit`, the first agent of three was killed or stopped. The job ended without a line from Sluice. When the last agent was stopped, the line blamed a sound rank.
At `1c29f27` it named the lost machine each time.

**Cause.** A rank outwaits the other machines before it gives up its agent, since its exit may get them killed. It still took their wait to be 10.9 s. But they now bear a silence for 20 s, and so does a
leaf of the tree whose parent refuses connections.

**Fix.** In a job of several machines the rank waits for 20 s too (`rank/watchdog.cpp`). It keeps the shorter wait where the others do: for an agent that has died, unless that is the first of more than two.

**Test.** `test_nor_do_they_leave_before_the_others_have_waited_out_a_silence` in `tests/launch/test_slurm_silence.py`.

**Cost.** Under another launcher, the ranks of a stopped agent, or of a dead first one, get their error after 21 s, and not 12.
