# Under another launcher, a lost agent's ranks left before anybody had told the cause

**Found by.** A review of all changes since 1c29f27. It came with the fix of [short-faults-add-up](short-faults-add-up.md).

**How it showed.** Under `srun --kill-on-bad-exit`, the first agent of three was killed or stopped. The job ended without a line from Sluice. When the last agent was stopped, the line blamed a sound rank.
At `1c29f27` it named the lost machine each time.

**Cause.** A rank outwaits the other machines before it gives up its agent, since its exit may get them killed. It still took their wait to be 10.9 s. But they now bear a silence for 20 s, and so does a
leaf of the tree whose parent refuses connections.

**Fix.** In a job of several machines the rank waits for 20 s too (`rank/watchdog.cpp`). It keeps the shorter wait where the others do: for an agent that has died, unless that is the first of more than two.

**Test.** `test_nor_do_they_leave_before_the_others_have_waited_out_a_silence` in `tests/launch/under_slurm/test_slurm_lost_agent.py`.

**Cost.** Under another launcher, the ranks of a stopped agent, or of a dead first one, get their error after 21 s, and not 12.

**Review.** The first and the last of three agents were stopped under `srun` with PMI and with PMIx, and under MPICH's `mpiexec`. A lasting stop gave every rank its error within 21 s, with the right line. A pause of 11.5 s was fatal, and one of 9.5 s was not.
Agents were also killed, among ten machines too, and with the limit at 15 s and off. Open MPI's `mpirun` was not tried. The fix missed [an agent that is killed while it is stopped](stopped-then-killed-agent-is-not-named.md) and
[the call to the deputy](deputy-is-called-too-early.md), and it made [a paused rank late](paused-rank-of-a-lost-agent-is-late.md).
