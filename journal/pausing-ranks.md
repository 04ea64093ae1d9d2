# Resting the computing threads during a stop, and what each phase waits for

**Problem.** On 1,000 one-core machines, 7% of the recoveries took over 100 ms. [Stopping the ranks with SIGSTOP](fence.md#why-some-still-take-over-100-ms) had twice
removed that tail, but it undoes a user's own stop and makes system calls fail. The question for real machines was whether a safe pause gains as much, with the waking
counted, and what the alert, the drain and the resume each wait for. One host cannot answer, since it has no tunnels, and no hosts that hold back a busy guest.

**The pause gained nothing, so there is no `--pause-ranks`.** It is commit `9a94936a`, and `033574b1` takes it out.

## What was built

At each stop, a thread of the library sets a timer on the processor time of every thread of the program. Such a timer expires only while its thread runs, so it
interrupts no blocking call. Its handler waits on the machine's recovery word, for at most 200 ms. The signal is SIGURG, which gdb passes on and which does nothing by
default. A program that handles it is not paused, nor is a thread that blocks it or is in an MPI call. A machine that passes the resume on waits 4 ms before it wakes its own threads.

It never got `auto`, a check of the kernel's option, or tests under gdb and signals, because the measurement came first.

## On 256 machines

Each had one core and four ranks. The job was the series' incast at the 64 MiB pool, and the rules took turns of 32 or 35 recoveries. Times are in ms.
The raw results are in `bench/results/earlier/2027-01-08-256-trials.jsonl`.

| | recoveries | median | longest | over 100 | alert + drain + resume | machines and links fenced in each |
|---|---|---|---|---|---|---|
| no pause | 64 | 57 | 122 | 4 | 9 + 27 + 21 | 3.3 |
| the pause, waking all machines at once | 64 | 93 | 252 | 23 | 9 + 27 + 58 | 3.8 |
| the pause, with the 4 ms | 64 | 92 | 227 | 24 | 9 + 26 + 57 | 2.9 |
| SIGSTOP | 64 | 61 | 122 | 5 | 8 + 25 + 27 | 2.3 |
| no pause, radix 32 | 64 | 61 | 137 | 6 | 9 + 28 + 23 | 3.5 |
| *a second sitting:* no pause | 140 | 54 | 131 | 4 | 8 + 26 + 20 | 2.7 |
| the pause, with threads that sleep 2 ms more | 140 | 57 | 139 | 6 | 8 + 25 + 22 | 2.5 |
| no pause, fencing after 12 ms and reporting after 6 | 140 | 51 | 132 | 2 | 8 + 22 + 19 | 4.2 |

**We had blamed the earlier trial's slow resume on the machines that pass it on. That was wrong.** It is the leaves. Threads that have rested are owed processor time, and
each takes a slice before their agent runs again. One resume record in ten then lay in its socket for 18 ms or more, against 1.3 ms without the pause.
Until the agent runs, its machine gives no credit and relays nothing, so the report is right to count that. Sleeping 2 ms more cures it, and leaves
the pause level with no pause, although those 2 ms are not even counted. SIGSTOP did not repeat its gain either.

On 48 machines of 8 cores with halos of 1 MiB, the median was 37 ms with the pause (without the 2 ms) and 35 without, in 52 recoveries each.

Fencing sooner gains 3 ms, and leaves half as many machines and links again out of the drain. We kept 25 ms.

## What each phase waits for

A throw-away patch logged each record when it was sent, when the kernel received it (`SO_TIMESTAMPNS`), and when the agent read it. Clocks were matched by the quickest
record each way on each link. The table has the median of 32 recoveries without a pause, in ms from the first rejection.

| When so many of the 256 machines had | half | nine tenths | all |
|---|---|---|---|
| stopped | 4 | 8 | 25 |
| drained their links | 10 | 18 | 39 |
| resumed, after a decision at 30 | 33 | 36 | 56 |

| A stop, from one agent to the next | median | p90 | p99 | longest |
|---|---|---|---|---|
| in the network, with the tunnels on both machines | 1.8 | 5.0 | 16 | 150 |
| in the socket, until the agent read it | 0.2 | 2.4 | 8 | 53 |

- **The alert** takes two or three hops of 2 ms. The collector's agent stops 0.1 ms after the rejection. Its acknowledgements already spread the stop through the grid,
  so half of the job has stopped before the report says that a root has.
- **The drain** waits for the fence's 25 ms, because in nearly every recovery a few machines are stalled. It could not end much sooner, since the 98% that a fence needs have drained only after 31 ms.
- **The resume** reaches nine tenths of the job in 6 ms. The other 20 are the slowest machine's stall.

The slow machines were the same few each time. Their hosts took 15 to 28% of the time in which they wanted to run, against 9% for the median machine. A record is late both in
their tunnel and in their socket, and also while their ranks are suspended, so the whole guest is being held back.

**The floor says the same.** Two waves on bare sockets down and up a tree of radix 10, 300 times on those machines:

| | median | p99 | over 100 ms |
|---|---|---|---|
| idle machines | 33 | 88 | 1 (0.3%) |
| beside four busy loops on each | 51 | 154 | 49 (16%) |
| Sluice, beside four computing ranks, in the strict time that leaves nobody out | 57 | 140 | 9 of 140 (6%) |

So the median is within 12% of what bare sockets do under the same load, and the fence makes the tail shorter than theirs. The idle floor would be in reach only if the hosts
calmed down within a recovery, and the pause shows that they do not.

## On 48 machines of 8 cores

There the agents read 99% of the records within 2.2 ms, and the drain waits for the halos: the last connection is empty after 26 ms, and the last link after 18.
[The flight limit's entry](flight-limit.md#with-lanes-and-ample-credit) has the recoveries' times.
