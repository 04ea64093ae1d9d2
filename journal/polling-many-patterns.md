# Polling more patterns than can be remembered

**Problem.** [The audit](audit.md#findings) polled 5,000 tags in turn past a full pool, and never
found the one message. A rank kept 256 + 2 R patterns, and each newcomer evicted one at random, answer
and all. I had taken that for "succeeds with probability 1". It does, but the chance that an answer lasts
through a round of N patterns is e^(-N/256): 3 in a billion for 5,000. The simulator polled at most 345
patterns against 258 or more seats, so it could not see this.

**Options,** all but the last ruled out on paper.

| | Why not |
|---|---|
| never evict a pattern until it has been asked for | A program that polls in bursts would always fill the free seats with its first patterns. |
| never evict an answer | A program need not come back for it, so memory is unbounded or the table clogs. |
| reservoir sampling | The best sample, but its count must be reset when "the senders have caught up". With grants, unripe wildcards and news I found no rule for that without a corner. And a new probe could be turned away. |
| seats of very different lifetimes | Chosen. It needs no feedback, and nothing changes until the 256 + 2 R are full. |

Answers have seats of their own, and count even if their pattern was evicted while the ask was on its way.
So every round trip is a useful trial, and it takes about N of them.

A thread that sleeps in `MPI_Probe` does not renew its pattern, so evicting that could leave it asleep
(found by reading). Such patterns are now never evicted. There is one for each thread at most.

**Measured.** Four ranks on four local nodes, `--pool 64K`, one run each on a loaded machine.

| Tags polled | Before | After |
|---|---|---|
| 5,000 | not found in 8 s | 0.12 s |
| 100,000 | | 0.52 s |
| 1,000,000 | | 1.7 s |

**Checks.** Six of the seven cases of `polling_test.cpp` failed before; the seventh bounds the memory. Half
of the simulator's seeds now have 1 to 16 front seats, and it catches a planted bug that lets polling evict answers.

**Left.** A program that ignores thousands of successful probes, and waits for one in particular, succeeds
in about one round of a hundred. My first test of that allowed 50 rounds and failed; it now allows 1,000.
