# Endurance

**The problem.** Users run for 30 hours, and our longest run was the soak's few minutes. Three kinds of fault show only later: a slow
leak, a step that gets slower as some list grows, and a counter that wraps. The soak looks for the first, but its client writes a record
of every message, which is too much for hours, and on a small host it has no lanes and no pushes.

## Which counters can wrap

Thirty hours are 108,000 s, so a 32-bit counter wraps at 40,000 events a second. A ping-pong makes millions. A 64-bit counter needs 584
years at a billion a second. We listed the fields of 32 bits or less in the headers of `src/`, and read the uses of those that count.

| Counter | Bits | Wraps in 30 hours? | Why that is safe | Starts near its wrap |
|---|---|---|---|---|
| a channel's message number and acknowledgement | 64, and 32 on the wire | yes, within the hour | Only differences are used, and the send limit bounds them. | yes |
| the id of a kept message | 32 | yes | It skips 0 and the ids in use. | yes |
| an inbox's or outbox's cells | 32, and a stamp of 14 | yes, within the hour | Only differences are used, of at most 1,024. | yes |
| their bytes | 32 | every 4 GiB | likewise | no need |
| a team's operations, and their tags | 32 and 30 | yes | No rank is over 128 operations ahead, and 128 divides both ranges. | yes |
| an operation on bulletins | 64, from the team's 32 | no | Each step adds the difference. | yes |
| a credit's serial | 32 | yes | It is compared by signed difference. | yes |
| frames in a pong's receipt | 32 | yes | likewise | no |
| a lane's barrier: packets sent by the flow | 32 | yes | It is compared only for equality. | no |
| a channel's flushes | 32 | yes, with `MPI_Bsend` | signed difference | no |
| a channel's rejections; rounds of grants; a rank's recoveries | 32 | hardly | only equality | no |
| doorbells; counts of progress, urgent packets and receives | 32 | yes | They are hints, of which only a change matters. | no |
| frame numbers, epochs, credit in bytes, one-sided batches, the report's sums | 64 | no | | |
| **nonces:** a connection's batch of keys; a position in a lane | 64; 58 | no: one lane would need 11 months at 10 GB/s | Each connection and lane has fresh keys. | |
| contexts of communicators; persistent collectives of one | 31; 30 | only by making 10,000 a second | They are never reused, and the call fails. `docs/mpi.md` has both limits. | |

We found no mistake. The rows that say "no" in the last column were checked only by reading.

## Starting near the wrap

The simulator and the unit tests already drew such origins, but real processes began at 0. There were two ways to change that.

- **A variable that only the endurance run sets.** It has to travel through the launcher, the join and the shared memory, and then
  one rare test exercises the wrap.
- **Every job starts there,** as Linux does with its tick count. That is one constant, `kCounterOrigin`, and costs nothing at run
  time. Every benchmark and every longer test then crosses the wrap, also in code that is written later.

We chose the second. The origin is 16,384 short of the wrap, which is the range of a ring's stamp, so zeroed cells still look unwritten
and a new ring touches no page. Its price is that a mistake would reach users in their first minutes too, but it would meet the tests first.

## The run

`make endurance` runs `bench/main_job` on machines that are network namespaces, with a rank for each core, up to 16. Halos of 128 KiB are pushed,
results travel on lanes, and the pool of 512 KiB overflows 5 to 10 times a second. Every two seconds or so it stops one process or a whole machine, or
cuts a machine off in one or both directions, for 10 ms to 3 s; or it resets a machine's connections. It compares the last third of the run with the second:

| Measure | Fails if | Why so |
|---|---|---|
| each process's own memory, at its least | it grew by over 4 MiB | Rings and spare buffers go on filling for minutes. Among a million steps this finds 4 bytes a step, and the soak finds less for each recovery. Unlike the soak it keeps malloc's usual settings, so fragmentation counts. |
| each process's descriptors | their least is above the most of the second third's first quarter | Lanes and connections come and go. We first compared with the whole second third, but a steady leak ends that third where it begins the next. |
| recoveries, packets on lanes, bytes on connections | one fell to a tenth | A path that backs off further after each fault would otherwise pass unused. |

**The time of a step** was first compared in the same way, by the quickest tenth of the samples. That failed the first run of 9 minutes, with 3.44 ms and later
6.57, while compilers raised the host's load to over 100. Such a measure cannot tell an old job from a busy host. So at the end the job now takes turns of two seconds
with a fresh one, and fails if the median of its steps is over 1.5 times as long. The same binaries and seed then gave 0.92. Their best step
in each twelfth ranged from 1.66 to 17 ms, and the quickest came in the eleventh.

Each check has been seen to fail: with an agent that leaks 64 KiB in each recovery and a descriptor in every eighth, and with a job that computes for longer than the fresh one.

## Results

These ran on 4 cores of a very busy host, as 4 ranks on 3 machines. No answer was wrong, and no process gained descriptors.

| Minutes | Steps | Faults | Recoveries | Largest growth of memory | The time of a step |
|---|---|---|---|---|---|
| 3 | 44,733 | 81 | 1,512 | 696 KiB | 1.02 times its past |
| 9 | 60,331 | 246 | 4,857 | 548 KiB | 1.91 times its past, **which failed** |
| 9 | 49,634 | 241 | 4,568 | 772 KiB | 0.92 times a fresh job's |
| 90 | over 2,380,000 | 2,461 | 37,411 | 156 KiB | 0.95 times a fresh job's |
| 90 | 1,307,550 | 2,458 | 46,308 | 268 KiB | 0.93 times a fresh job's |
| 30 | 680,377 | 820 | 14,186 | 140 KiB | 0.98 times a fresh job's |
| 90 | 1,902,017 | 2,477 | 41,598 | 172 KiB | 1.08 times a fresh job's |

The last run had the final code, 2ac3aca9, with seed 3480781157. Its rank 0 grew by 4,704 KiB, and its 14 turns against the fresh job ranged from 0.92 to 1.37.
The run of 30 minutes was at a8a9447f; its rank 0 grew by 2,348 KiB. The second run of 90 minutes was at 495f1593, with seed 1490805787, and its rank 0 grew by 3,608 KiB for the reason below.
The first was at 5543c67e, with seed 694994605, and so lacks the last changes to spinning and to the number of lanes. It delivered 347 million messages, and 337,000 lanes closed.
Its figure for memory leaves out rank 0, which grew by 5,840 KiB: that is the 8 bytes that the program keeps for each step.
