# A lease's term is written down by its holder

A rerun waited a fixed 35 s for a pulse that stood still, [which was too short](bugs/rerun-outwaits-only-the-default-lease.md) for a job with a higher limit or grace. And ranks under other launchers [had no lease at all](bugs/hosted-ranks-write-beside-a-rerun.md).

## The term

One function, `term_of` in `orphan_sign.cpp`, says how long a job's ranks can outlive a silent holder: the limit's deadline, the grace or 10 s if that is longer, and 5 s. Every pulse and sign has that in its name. A file of an earlier release has none, and counts for 35 s.

| Option | Outcome |
|---|---|
| **in the name, once** | chosen. It appears with the file, needs no free block, and cannot be read half-written |
| rewritten as the lease changes, so that the grace counts only after a SIGTERM | not built. A keeper may stretch its lease after the front's last write, so the shorter wait is not safe |

**Cost.** If the sweeper of a job with `--grace 300` is killed, the same command starts 325 s late, once. It was 35 s.

## Under `--join --restarts`

If one host froze and all the others lost power, nobody was left to put up a sign. We had rejected a pulse for each machine, since one that is given its line again would wait for its own old pulse. It need not: while any machine of that job lives, it answers for the leases of all. So their files count only if none of them grows, and a job that succeeds removes those of its lost machines.

We first let every machine wait for the file with its own number too, and took a join that is 35 s late for a small cost. It was not: [a rebooted host lost its job](bugs/rebooted-host-waits-for-itself-and-loses-the-job.md). Now a machine passes over that file, and the other machines wait for it. Its own new pulse would release them, so a pulse begins only with its machine's first attempt.

A term bounds only the running attempt, and a job that woke later [restarted beside its rerun](bugs/woken-job-restarts-beside-its-rerun.md). A waiter removes the file when the term is over, and the holder takes that for notice.

## Under other launchers

The agent renews a fuse from a thread, as `sluice run` does under a plain `--join`, and holds a tether for each rank and its wrapper. The fuse blows only if the agent has not run for 10 s longer than the other machines bear any silence, so the job has failed by then.

| Option | Outcome |
|---|---|
| the ranks' own lease timer, which needs no further process | rejected by reading. A rank that only waits for a processor is excused for any time, and could not renew it: that would end a sound job. Its signal also leaves a stopped rank and its wrapper in place |
| a lease for a job of one machine too | rejected for the same reason: a starved agent there is excused for any time |
| killing the agent along with the ranks | rejected: a job that was suspended would fail without its line |

Launchers kill agents all the time, as after Ctrl-C. Each such kill leaves a pulse that stands still, and 35 s before every rerun would be hard to bear. So the file begins with a *roll call*, the ids and birth times of the processes that it answers for. A later job on that host checks them, and removes the file at once.

A dead launcher leaves agents whose pulses still grow. They put up the sign as soon as they suspect that death: at the first refusal of `srun`'s port, which is now tried every 2 s and not 5. A rerun that finds a growing pulse of its own command waits 4 s, to see whether a sign follows.

**Cost.** One more process on each machine, two more threads in its agent, one descriptor for each rank and wrapper, and one `ftruncate` a second. Nothing changes on the path of messages.

**What is left.** A fuse leaves with its agent, so ranks that freeze after their agent was killed have no lease. Nor have they before Linux 5.6, or if the agent cannot see them from its container.

**A trap, found by reading.** The other ranks wait in `MPI_Init` for 5 minutes. With a longer term, every rerun would have timed out before it could remove the stale file. So that wait grows with the job's own limit and grace, and an agent that still runs out of it names the cure.
