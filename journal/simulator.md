# The simulator

## Programs that must finish

A hang proves something only if the program is safe under every legal matching. Fixed random lists of
calls are not: one wildcard can take the message that a later receive needed. Giving each round a
context of its own would cure that, but would never let a wildcard meet a fast sender's later
messages, nor reuse a pattern for which a held sender has already said "none". So receivers make up
their calls as they go. They count what they are still owed, and wait only for a pattern that more
owed messages fit than earlier pending receives could take.

The checker does not need to know which message a receive was meant to get, nor to read an identity
from its bytes, which an empty or truncated message lacks. Within one source, context and tag, MPI's
rules force the n-th message on the n-th receive.

## Planted bugs

Switches in the shipped code were ruled out. A patch per bug, applied to a copy of one file that is
linked ahead of the library, costs one compilation each. The rarest of them (a stopped rank that
nobody notices) is caught by 1 seed in 160, the commonest by more than half.

## Bugs that it found

The first runs, of 3,000 seeds each, found three in how a job ends, and none in matching.

1. **A machine left before its acknowledgement of the last stage was written** (9% of seeds). Its
   parent then waited 10.9 s for it. The decision to leave was taken before the links had their turn,
   and took no notice of a short write. It now comes after, and waits for the write. My first fix
   only added the wait, so that the decision came one heartbeat late, and 3% still failed.
2. **Credit was sent after the last word** (0.1%). A rank's late acknowledgement could reach a
   parent that had already ended the job; the credit for it went to a child that had left, and the
   parent again waited 10.9 s. A machine now says nothing after its last word.
3. **A verdict reached before any link was up went to nobody** (0.07%). The machine left at once, and
   25 s later the others blamed it, not the rank that had crashed. It now lingers for the links that
   it is still waiting for.

With those fixed, 100,000 seeds passed. I then widened what a seed may do: bulkier programs, polling
more patterns than an endpoint watches, pauses that overlap, a fatal fault within a pause. The next
100,000 had 16 failures.

4. **A polled matched probe could starve for ever** (9 seeds). It would not take a message while an
   ask was outstanding on that channel, and a program that polls enough other patterns always has one
   outstanding. I first blamed the random eviction of watches, and designed two cures for that, before
   noticing that all nine were matched probes. A take may now cross an ask, whose answer is then void.
5. **A blocking send stayed blocked although its copy fitted** (2 seeds). It had been waiting at the
   send limit when a matched probe took it, and a take ended the wait for room. If the receiver then
   waited for that sender's next message before `MPI_Mrecv`, both hung. It now waits for room until
   it is pulled or cancelled.
6. **A direct link that came up after the last word** made its machine send a record to a child that
   had left (1 seed), with the same 10.9 s wait as in 2.
7. **A parent that was paused while it lingered** left as it woke, with its last word unwritten, and
   its child failed a job that had succeeded (1 seed). Its own pauses no longer count.
8. **A pause before the first contact was added to the 25 s limit,** so a machine lost during it was
   noticed only after 34.5 s (2 seeds). That limit has room for a pause, and is no longer extended.
9. **A path that drops only large packets failed the job too late.** I added that fault because it was
   the one rare branch never reached. The sending end gave up after 21 s, but its verdict could not
   cross the path, and the other end took every handshake for a sign of life: it failed 10.9 s after
   the sender had left, past the 30 s. Both ends now count fruitless reconnects. That was not
   enough: they judged only at a reconnect, and the first to give up sent no more. It is now a timer.

The first million had 16 failures, all from two faults at once.

10. **The same path, after a 9.5 s outage** (9 seeds): its 20 s began only then. It is now 15 s.
11. **The wait for a first contact began at the link's first turn** (5 seeds), so a machine that was
    paused before that gave up only after 34.5 s. It now begins when the link is opened.

The fuzzer for machines found one more: a peer's verdict with exit code 256 was adopted, and would
have ended the process with 0.

## Where the checker was wrong

It first demanded that no rank finish `MPI_Finalize` once any machine was lost while some program was
still running. But a machine whose own ranks have all finalized may have said so already, and then the
others rightly finish, with all their data. It now demands this only if the silenced machine still had
a program running. In both cases it still demands that no machine ends with 0.

Chains of overlapping pauses first struck anywhere. One seed reset a connection and then kept its two
machines from being awake together for 22 s. No handshake can finish so, and to wait longer would break
the 30 s limit, so the verdict was right. Chains of more than two pauses now strike only jobs whose links
are up; chains of two still strike anywhere. Another seed failed because the model let a random short
write block the writer until its paused peer read, which a kernel with an empty buffer does not do.
Short writes also let data trickle through the path that drops large packets, so that a job crept on
and neither failed nor finished in time. That path now has none.

Two failures in the first million were the model's. In one, a socket buffer of 147 bytes let no whole
frame through a chain of three pauses; such chains now have 4 KiB at least. In the other, a one-way
cut struck within a 9.5 s pause of the job, and heartbeats went on arriving for 11 s with no
acknowledgement coming back, until the buffer was too full for the verdict: the second machine had not
failed after 30 s. TCP sends nothing new after its first timeout, and runs with two such faults now
model that. A transport that went on sending would bring this case back.

## A message passed one that was being cancelled

A change to the search shifted the seeds' timing, and 1 of 40,000 then broke P1. The bug was old, and a million
seeds had missed it. A held sender had offered a message, and its program then cancelled that. It left the backlog
at once, but its withdrawal went out behind the reply to a grant. So the next message was delivered first, and
then the receiver, which still held the offer, took the cancelled one: out of order, and the cancel failed.

Withdrawals now go first, and a grant or an ask waits while one is queued. That cannot last, since only those
replies make more messages known to the receiver. The seed fails without this change and passes with it. Two
cases in `sender_test.cpp` hold the order of the packets, because the seeds seldom reach it: with the next change
to the programs, 100,000 passed without the fix. The spin model leaves cancelling out.

## Five million seeds

Until then no run had gone beyond the first million. Five of the next four million failed, and none of them gave a wrong answer.

Two were faults of the links that killed a healthy job: [a welcome that was read before the old connection](link-redial.md#a-welcome-that-was-read-before-the-old-connection),
and [a link that rested in the middle of a frame](link-redial.md#a-link-that-rested-in-the-middle-of-a-frame). Each now has a unit test, since one seed in millions is no protection.
We first took the former for the known limit on pauses that take turns. It was the trace that showed a sound connection being thrown away.

The other three failed a limit on time, and [were mended with the links](congestion.md#the-seeds-that-used-to-fail). To tell a delay from a hang, we had built the checker
once with longer limits, and all three passed. Seed 2759284 looked like a lost wake-up, because one machine stayed stopped for 0.9 s. Tracing its link's reads and writes
showed bytes moving all the time. The checker could have counted those as activity. But heartbeats are bytes too, and its short limit is there so that they cannot hide a lost wake-up.

## A congested link

A real job died behind a congested link between two racks, and five million seeds had never shown it, because a simulated
connection had no rate and lost nothing. [The model](../tests/sim/README.md#congestion) now has both. These were the choices:

- **Real sizes, not a scaled network.** One of 256 flows on 20 Mbit/s gets 10 KB/s, so a backlog of 30 s is only 200 packets.
  Shrinking the rate to suit the usual tiny jobs would have made heartbeats most of the load.
- **Others' flows are not simulated one by one.** They would cost 100,000 packets a minute. Before each of the job's packets
  the queue is instead filled to a random level near its limit. A congested seed takes about 40 ms, and the others about 5 ms.
- **Congestion ends.** A job with a pool of one slot needs thousands of round trips, and a hang must show once the excuse is gone.

With the links as they were then, 192 of the first 100,000 seeds failed, of about 2,000 with congestion. In 157 a healthy job died with
"accepted connections but no data". In 35 a rank had crashed, the news was stuck behind a backlog, and the other rack blamed a machine.
To see that the checks do not complain by themselves, we built a link that never replaces a connection and never gives up. It passed
30,000 congested seeds without fatal faults.
