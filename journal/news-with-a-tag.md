# News that says what was added

**Problem.** A held sender's news said only "I have added something", and the receiver then asked again for
every pending receive. [The audit](audit.md#findings) posted N receives and served them one at a time:
N² round trips.

**Options,** all but the last ruled out on paper.

| | Why not |
|---|---|
| news is an offer, and is matched at once | It saves a round trip, but the order would rest on every earlier "none" still being true, across grants, takes and cancels. |
| rewind the sweep to the first receive that the new tag fits | Still quadratic if messages come in posting order, since all the later receives are asked for again. |
| name every send, without end | One more packet for each send of a flood, where there had been one in all. |
| name sends while "nones" pay for it, as hints | Chosen. |

**Why the order is safe.** A lead only chooses the next ask. The answer is still the sender's earliest message
for that pattern, and is still matched by the unchanged rule. A wrong lead can waste an ask, and a lost one can
hang a job, so what had to be checked was progress.

**Why it is linear.** After N "nones" the sender names N - 1 sends, and the next costs a sweep of N: one ask for
each send. After a single "none", the usual case, the packets are just what they were.

**Measured.** Three senders on other local nodes, `--pool 64K`, one run each on a loaded machine. The first column
is the audit's.

| Wildcard receives | Before | With leads | And landmarks |
|---|---|---|---|
| 1,000 | 4.3 s | 0.09 s | 0.08 s |
| 3,000 | over 25 s | 0.32 s | 0.13 s |
| 12,000 | | 6.2 s, under `perf` | 0.39 s |
| 30,000 | | over 30 s | 0.92 s |

I had taken the round trips for the whole cost. But a sweep also found its place by walking the list of receives
for each ask. A long walk now leaves landmarks, in a map that is otherwise empty.

Ping-pong on one machine, with this and the day's other changes to probes. Medians of 15 alternating runs, in ns:

| | `MPI_Recv` | `MPI_Probe` first | `MPI_Mprobe` | an `MPI_Iprobe` in vain |
|---|---|---|---|---|
| before | 302 | 427 | 510 | 50 |
| after | 300 | 424 | 519 | 51 |

**Checks.** In `sweep_test.cpp`, 600 receives took 180,900 asks before, and may take 1,800. The spin model has leads,
and finds both a lead dropped early and news overwritten. With three sends and three receives that is 36 million
states and 98 s, searched once without an error; `make test` searches that size without leads, and the smaller
ones with them. The simulator followed a lead in only 2% of its seeds, so it has a new kind of round, and now does
in 5%. A million seeds passed. On the way it found [an older bug](simulator.md#a-message-passed-one-that-was-being-cancelled).

**Left.** A channel that reopens and is held again is swept from the start. So is one whose sender adds two
sends while its path is full.
