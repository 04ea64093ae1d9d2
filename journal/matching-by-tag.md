# Finding a tag in a long queue

**Problem.** Three queues were searched from the front: pending receives, a channel's messages in the
pool, and a held sender's backlog. A program that takes 40,000 messages by distinct tags in reverse
order walks each of them 40,000 times.

**Choice.** A list that indexes itself only when a search has passed 256 items, and only the items that
searches have passed. A hash table for every message was ruled out without a trial: it would charge
each message of every program, and needs another hook in a slot's 96-byte head. The price of this one
is a heap node of 64 bytes for each indexed item, which is in the memory sum.

**Measured.** `e2e_reverse_tags`, 40,000 messages, two ranks, one run each on a loaded machine, on one
node / on two:

| Where they wait | Before | After |
|---|---|---|
| posted receives | 8.6 / 8.5 s | 0.03 / 0.03 s |
| the pool | 5.1 / 5.5 s | 0.03 / 0.03 s |
| the backlog (`--pool 256K`) | 11.3 / 10.8 s | 0.06 / 0.53 s |

**Checks.** The simulator's queues are mostly too short for an index, so it was also run with the limit at 1
in place of 256: 30,000 seeds passed, with the same count of events as without. A unit test compares
every search with a plain walk.

**A trap, found by reading.** Putting a copy in a send's place looked for that send in the index, past
all others with its tag. That would have made a flood of one tag quadratic. The newest item is now
known not to be indexed.

## Cancels and wildcards

**Problem.** A tester found two more walks: [cancels](bugs/cancels-walk-the-backlog.md) and [receives with changing wildcards](bugs/changing-wildcards-walk-the-pool.md). Reading found seven in all.

| What walked | Now |
|---|---|
| the sender's search for a copy, in flight and in the backlog | serials ascend, so one outside a list's range or at its end needs no search; the others use an index by name |
| its search through all ids, for a copy that got one late | a table from serial to id, for just those copies |
| the receiver's search of the pool for a cancelled message, and of the posted queue for a receive aimed at it | the index by name |
| the removal of an indexed item, past all others with its tag | each indexed item has a number, which is part of its key |
| the search for a cancelled receive among the postponed ones | a flag |
| `MPI_ANY_TAG`, past other communicators' messages | an index by context |
| `MPI_ANY_SOURCE` with more than eight patterns | the indexes, once the bookmarks have taken eight steps for each message |

**Options.** None but the last was built.

| Way | Why not, or why |
|---|---|
| search from the nearer end, as the tester proposed | a random order stays quadratic |
| a bookmark for each context | it passes the whole queue once for each communicator |
| indexes in place of the bookmarks | a collector that takes one tag past many others would pay a heap node for each |
| **one lazy index for each kind of search** | a program pays only for the kinds that it uses on long queues. The number lies in the padding of the list's hook, so a slot's head does not grow |

The price is memory: each kind can add a quarter of the pool, and a program that uses all five on a full pool adds five quarters.
A tester measured 60 MiB beside a pool of 64, and found that an index which got no memory ended a job that 960cbcf4 had finished. Such a search now frees the list's indexes and walks, as do the next 1,000.

**Measured.** Two ranks, a random order, the default pool, milliseconds of processor time for 8,000 / 80,000 messages. Each is one run at a load of about 60, so only the orders of magnitude count.

| | 960cbcf4 | After |
|---|---|---|
| cancels of `MPI_Isend` | 108 / over 8 s | 25 / 229 |
| of `MPI_Issend` | 135 / over 8 s | 26 / 339 |
| of posted receives, after a long search | 105 / over 8 s | 8 / 165 |
| receives from any source, each with its own tag | 1,531 / over 8 s | 9 / 211 |
| with any tag, past as many of another communicator | 226 / over 8 s | 2 / 28 |

Ten times the messages take at most 12 times the looks at items, which `long_queues_test.cpp` demands. It does not count the comparisons inside an index, which grow with the logarithm.
Those and the misses of the cache make the time of a random order grow about 20 times.

**The common path.** The commit and its parent ran in turn on an idle machine, five times each, with two ranks. These are the medians in nanoseconds.

| | Before | After |
|---|---|---|
| a round trip | 663 to 955; it has two speeds | 913 to 951 |
| a message of a stream | 215 | 213 |
| a message to oneself through the pool, received by name | 223 | 249 |
| the same from any source | 225 | 247 |

So a message to oneself costs a tenth more there, and we have not found why. In a job of one rank on a busy machine it cost 1% more, or 2% with posted receives. Clearing the hook's flag and number in one word did not help that.

**Checks.** 6,000 seeds of the simulator gave the same count of events with the limit at 0 and no steps for the bookmarks as with the usual values.
