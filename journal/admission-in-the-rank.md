# Who admits a message to the pool

**Problem.** The starting design has the agent put arrivals into a rank's pool, in shared memory, or
reject them. But ranks on one machine must reach each other without the agent: a hop through a third
process cannot come within 1.5 times a peer's 0.3 µs. Then senders, the agent and the receiver would
all change the pool's free list, the channel's sequence number and its held flag, from different
processes, and the simulator would have to model that to be worth anything.

**Options.** This was decided by counting, before any code; neither of the first two was built.

1. A shared pool, with admission by whoever delivers. It needs a lock or a lock-free allocator across
   processes. A small message costs about five cache-line transfers (allocate, write, enqueue, read,
   free). A message with a posted receive still takes a slot for a moment, so a small pool overflows
   for no reason.
2. A ring for each pair of ranks. One or two transfers, but L² rings, and 3,000 ranks on one machine
   is a case that must work.
3. One small inbox for each rank, with many writers, and a private pool behind it. In a ping-pong
   the ring's tail stays in the one writer's cache, so it costs what option 2 does.

**Choice: 3.** The whole channel protocol is one single-threaded state machine in the rank, and a
posted receive never touches the pool. The price is one more copy for an unexpected message, and
that a background thread must empty the inbox while the program computes.

**What followed.** "Drained" now means that every packet is in its destination machine's memory, not
that it has been judged. That keeps ranks, and their turn on a shared core, out of the recovery's
path. It is safe because order rests on the channels' sequence numbers and not on the drain.

**A sender starved.** A message larger than a small pool was never granted; the idea was that a
receive would ask for it. But a wildcard receive that others keep satisfying from the pool never
asks. The simulator could not see it, since its programs end. The outside audit did, with an endless
flood: 52,000 other messages passed a 64 KiB one at a 64 KiB pool. Such a message now takes its turn
like any other, and is granted one slot for its envelope.

**Senders starved again, under probes.** Grants follow a program that names its senders, and only a
wildcard *receive* ended that. A collector that probes for any source and then names the sender it found
looked like such a program, and one that uses matched probes gave no hint at all. Either way the same
few senders got every grant: in the audit's flood, 132,173 messages from one, and in 15 s none from the quiet one.
A probe that succeeds now counts. One that fails does not, since a program may poll for a stray message
while it walks. Sixteen named receives resume the following, perhaps before there is room for a grant, so
a wildcard also leaves one turn *owed*. The quiet sender now arrives within 2 s in that flood. It still
queues behind a poolful, which with the default pool is a quarter of a million empty messages.
