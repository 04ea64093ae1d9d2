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

**Left.** `MPI_ANY_SOURCE` searches of the pool still walk. They have a bookmark, which serves a
collector that repeats one pattern with no memory at all, but not one that changes its tag every time.
So do `MPI_ANY_TAG` searches, past other communicators' messages.
