# The room for running ahead

**Problem.** A sender that a collector has invited copies a long message and returns. Those copies lay [outside the send limit](bugs/copies-exceed-the-send-limit.md).

**Can they go?** We meant to delete them if that cost under a tenth. These are ms a step in `bench/driver/compare.py --quick intake-64-...`, as three turns on an idle AMD EPYC of 32 cores.
The columns after the first are of one later build, which has the fixes for starving senders, probes and received buffers. For the last two, the senders called `MPI_Send` in place of `MPI_Isend`.

| Results | `960cbcf4` | with copies | without | blocking, with | blocking, without |
|---|---|---|---|---|---|
| 8 KiB | 18.4, 14.5, 17.2 | 20.8, 19.5, 16.3 | | | |
| 100 KiB | 15.8, 17.0, 14.2 | 16.0, 17.2, 16.1 | 24.0, 24.7, 25.8 | 16.9, 18.3, 18.0 | 23.9, 23.5, 27.5 |
| 1 MiB | 17.3, 18.8, 16.7 | 15.7, 18.6, 18.5 | 15.6, 24.8, 20.7 | 15.8, 18.8, 15.0 | 19.5, 23.4, 17.2 |
| a few are long | 26.0, 18.5, 17.5 | 19.7, 19.0, 17.0 | 27.8, 23.4, 28.4 | 21.7, 17.1, 16.0 | 25.1, 24.4, 20.5 |
| 200 B to 1 MiB | 19.5, 19.7, 17.7 | 17.2, 18.2, 16.8 | 23.7, 18.2, 17.3 | 18.1, 19.7, 16.0 | 21.6, 21.9, 17.3 |

Without copies a step of 100 KiB takes half as long again, so they stay.

**A wrong guess.** We expected no loss for nonblocking senders, since [an earlier measurement](long-results.md) had found none. By reading, a send without a copy makes its envelope urgent,
and its release cannot wait for a lift. We did not time those two apart.

**Options for the room.**

| | |
|---|---|
| A fixed quarter, which blocking sends can never use | It would take room from programs that send no long message at all. |
| Move a copy's data to the collector when a blocking send needs the room | A blocking send needs a copy for long only while that pool is full, and then there is no room for the data either. |
| **The quarter that pushes and nonblocking sends already share** | Kept. It deletes the second arena. Blocking sends have all that is free, and never less than they had beside pushes. |

No design can have all three of a finished long send, a full pool, and the whole limit for blocking sends: the long message must lie somewhere.

**What it costs.**

- A program whose blocking sends need over three quarters of the limit, while a collector has yet to receive its long messages, now waits there. If it relied on that buffering, it needs a limit that is a third larger.
- Long and short nonblocking sends share 4 MiB by default, where each kind had 4 MiB. The cases above send 1.3 MB a step from each rank.
- A release of a copy wakes nobody. So a blocking send that waits for room while such copies exist looks every 20 ms. The simulator reaches that wait in 5 of 10,000 seeds, and none of them fails without the look, so a unit test holds it.
