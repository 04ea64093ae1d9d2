# Credit from the destination, and no handing back

**Problem.** Two bars pull the same way. A recovery must drain in well under 100 ms at about
250 MB/s, so only a few MiB may be on their way to a collector. And at most 5% of the bytes delivered
may be sent twice, which for one overflow of a 64 MiB pool is about 3 MiB.

**Options**, weighed on paper.

1. Credit hop by hop, with relays handing back what does not fit (the starting design). Each of
   1,000 machines can always push one 8 KB message to its relay: 8 MB, or 12%, sent in vain in each
   episode. Handing back also makes the path between two ranks lossy, which every rule of the channel
   protocol would have to survive; the model behind those rules had no relays.
2. Credit from end to end. Packets wait at their source. The path is a plain FIFO, and a relay is
   ten lines. The price is a round trip before a burst.

**Choice: 2**, with standing credit so that small messages and halo neighbours skip the round trip.

**Three things that it needed.**

- *Loans on packet boundaries.* With a byte window, a thousand flows can each hold part of a packet's
  worth and together pin the budget. So a request names an exact position, is granted whole, and
  what cannot be used goes back.
- *Trimming.* Credit alone does not stop the waste: the rest of the burst is waiting in the source
  agents, and would be sent after the resume only to be rejected, which for a burst of twice the pool
  is half of all bytes. So credits carry the set of closed ranks, and the source drops those
  payloads and sends the headers. The rank still has its copy. The idea is NDP's, moved from the
  switch to the source.
- *A drain by counting.* Credit returns lazily, so almost every flow ever used has unacknowledged
  bytes, and asking each would cost the collector a packet from every machine. The tree sums packets
  sent minus packets received instead.

**Rejected: closing early.** A receiver could close just before it is full, and then nothing would
ever be rejected and no recovery would run. The promise is that an overflow stops the job and is
reported, so a receiver closes only after a real rejection.

## How much to lend, on 128 real machines

Bare sockets took in 350 MB/s at best. Rows marked * have each machine's standing credit cut to 2 KiB,
which is its share among 1,000.

| | intake, MB/s | resent in a storm |
|---|---|---|
| 2 MiB lent, smaller inboxes | 293, 304 | 4.2% |
| inboxes of 2 MiB | 258, 261 | 6.0% |
| an inbox takes 256 KiB while its rank is away with a nearly full pool | | 5.3% |
| the same * | 194, 221 | 3.5% |
| 4 MiB lent * | 295, 310 | |
| **4 MiB, but 2 while a pool has under 8 MiB free** * | 272, 281 | 4.0% |
| the same, with the 16 KiB of standing credit that 128 machines have | 265, 312 | 5.8% |

The loop of request and credit is four hops long, and 2 MiB does not fill it once standing credit
carries nothing. But only what is on its way *at an overflow* is wasted, and a rank sees that coming.

Standing credit of 8 MiB took 10 to 15% off the main job's step on 64 machines. It cannot be taken back
before an overflow, and a storm there already resent 5.3%.

## Later: standing credit that grows, and a livelock

On loopback, 16 MiB of standing credit made the main job 13% faster than 2 MiB did. On a network of
250 MB/s it would take 64 ms to drain, and at an overflow all of it might be sent twice. So it follows
the rate at which the machine has been taking data in, and falls back while any pool is tight. On the
test cluster it never grows.

With credit being cut again and again, the simulator found a hang (seed 741 at the time) that had been
possible from the start. A sender gives back unused credit and asks for a new target; the grant of its
old target crosses that request; the sender cannot use it, gives it back and asks again, crossing the
next grant, for ever. A million seeds had missed it, because only trimming used to give credit back
while a request was open. Now a waiting sender keeps what it is granted, and a request that crossed a
loan is granted at once.
