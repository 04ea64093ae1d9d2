# The pool that would have been enough

The report advises a pool size, and following it once should end the overflow. A user with one message of
48,000 bytes and a pool of 16K was advised 18K, and after that 20K. The [first estimate](status.md) had been
tested on one job only.

## What was wrong

We wrote a test that runs a job, runs it again with the advised pool, and demands no overflow and an advice
under 1.6 times the data of one timestep. It has 17 jobs, and 9 of them failed, for three reasons.

| Cause | Example | Needed | Advised |
|---|---|---|---|
| A message larger than the pool is stored as an envelope, and was counted as one slot | 48,000 bytes | 48K | 18K |
| A message that a matched probe took from its sender was not counted | 40 of 8,000 bytes | 325K | 192K |
| Senders that had to wait had not sent the rest yet, and the count began again at each rejection | 400 of 8,000 bytes, with a wait after every 8 | 3.2M | 384K |

We had expected a blocking send at the send limit to be the worst case of the third kind. Those jobs passed,
because such a sender refills its backlog as fast as it is drained, so its channel stays held to the end.

## Options

The first two causes are mistakes in counting. The third is a real question, since the receiver has to guess
when a message would have been sent in another run. These were weighed, and only the last was built:

- *Count everything that the rank ever receives.* That is the only certain bound, and it is useless for a job
  of many timesteps.
- *Go on counting for a fixed time after the last channel reopens.* Timesteps shorter than that time would
  add up, even in jobs whose senders never waited.
- *Go on counting only if a sender says that its program waited.* It can be late by no more than the length of
  the overflow, so the count goes on for twice that long. The receiver's next collective ends it sooner, since
  that almost always ends a timestep. The sender says so with the flag that otherwise asks for a prompt
  acknowledgement, which has no other meaning on a granted or offered message.

## A channel that reopens after the timestep has ended

Under load, a job of three steps that needs 2.5 MB was advised 5.8 or 9.4 MB in 15 of 24 runs. A trace of the
collector's packets showed one order of events in all five bad runs that we looked at. The program got its last
granted message and began the barrier before the end of that grant was read. The first messages of the next step,
from a sender on the same machine, came before it too. So the shortage still ran, and they were added to it. Their
sender waited, which carried the count on into the next shortage. Nothing ever forbade this order, though bd9037a
passed 12 runs of 12. We did not look for the change that made it common.

- *Forget at a collective that senders have waited.* This was in place, and is not enough, since the next step's
  senders say so again.
- *Begin the count again at every collective.* This was not built. It would advise too little for a collector that
  works off one large backlog with collectives in between.
- *Begin it again if everything that the held senders last reported has arrived.* This was chosen. The whole test
  then passed 100 runs of 100, with 25 at once on a loaded machine.

## What remains

The advice is too high for a job that has waiting senders in every step and no collectives, because its steps
add up. It is too low if senders that no longer wait go on to flood another rank with more, or if most of the
backlog was cancelled.
