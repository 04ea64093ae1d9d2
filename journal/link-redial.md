# Redialling, and telling delay from death

*Overturned: these rules killed healthy jobs on a congested network, and [have been replaced](congestion.md). The faults that they
answer, and the tests that are named here, still apply.*

A fault of 9.5 s must be delay and one of 11.5 s fatal. After a cut heals, TCP's back-off can keep the
old connection silent for seconds more, so waiting for it would turn the first into the second. A link
that is overdue therefore dials fresh connections, and keeps the old one until a new one is authentic.

## How soon is overdue

The first plan was 1.5 s. Take a cut of 1.1 s, a gap of 300 ms and a cut of 9.5 s: the old connection is
backing off during the gap, nobody dials in it, and the two add up to 10.9 s. With 1 s, any gap either
sees a dial or ends early enough. `AShortFaultJustBeforeALongOneIsOnlyDelay` fails with 1.5 s, for
two-way and one-way cuts, and passes with 1 s. A needless dial is cheap: it is dropped as soon as the old
connection speaks.

On real sockets, in a network namespace with nftables dropping all TCP, under load: three cuts of 9.5 s,
300 ms apart, cost three reconnects and nothing else; one of 11.5 s lost the link at both ends.

## Crossed dials

Both ends must be able to dial, since either may be the only one that knows of trouble. "The lower
machine's connection wins" settles a crossing, but would also prefer a dead connection to its
replacement. So dials carry a counter that each end advances past the other's, and the machine's number
only breaks ties. The same counter tells a new hello from a replayed one, which lets a real peer leave
the strangers' queue with its first message. Without that, a flood of replayed hellos locks it out
(`AFloodOfReplayedHellosCannotLockARedialOut` fails).

On a path whose round trip is over the dial interval, first contact makes needless dials: 2 in all at
30 ms, 6 at 260 ms, 14 at 800 ms, 38 at 1.8 s. All settled on one connection.

A healthy job of 512 local nodes on 32 busy cores reported 773 reconnects. The suspicion was that overload
made links overdue, but in a second run all 981 were first dials that had crossed: a 20 ms head start is
little when 512 agents start at once. That costs one handshake each, and is no longer counted.

At 1,000 local nodes 2,690 reconnects remained, all second dials in the job's first second: a machine that
had answered a hello gave up waiting for the proof after 100 ms and dialled itself. With a second's patience
at first contact, three runs had 0, 2 and 18.

## Slow paths and half-broken ones

If only whole frames ended a silence, a frame that takes over a second to arrive would be redialled and
restarted for ever (`AFrameThatTakesHalfAMinuteStillArrives` fails that way). So each KiB of an unfinished
frame counts too, though it is not yet authenticated. The price: someone on the path can put off a verdict
by trickling bytes.

The opposite trap is a path that drops only large packets. Every handshake succeeds and ends the silence,
and the job would hang. Repeated reconnects over 15 s with nothing acknowledged now lose the link. So do
those without a heartbeat, at the other end (see simulator.md).

## A machine's own pause

If A stands still for 9.5 s and B from the ninth second on, B wakes to 18 s without a word from A. Its
own pause must not count (`PausesThatOverlapDoNotAddUp`). Excusing pauses without limit would let an
overloaded machine never decide, so one silence is excused by at most 10.9 s. And if every machine is
stopped together, nobody sees a silence at all, so a machine holds its own long pause against itself.

## A starved peer

1,000 agents on two busy cores once failed with "accepted connections but no data for 15.0 s". On the fake
wire, a machine that gets a turn every 1.1 s or more fails the same way (`AStarvedMachineIsOnlySlow`): in
each turn it answers the next dial before it writes on the last connection, so the dialer has always
dropped that one already. This is the likely cause; two real runs on two cores with the old code did not fail.

The first cure doubled the wait at each fruitless reconnect: 1, 2, 4, 10 s. The simulator then had a path
that drops large packets, after a pause, take over 30 s to fail. The two ends' counts seem to differ by one,
which that schedule turns into seconds. Now three reconnects come quickly, as before, and the third
connection gets 10 s. An end that has counted fewer takes so long a wait as the sign; without that, 1 seed
in 600,000 failed too late. Also, a machine that gets a hello first writes what it owes on the old connection.

512 local nodes reported 0 to 2 reconnects in four runs, before and after. On two cores, 1,000 nodes still
report over 2,000, and finish.

## The gap between two cuts

With a dial every 250 ms, two cuts of 9.5 s that were 50 or 150 ms apart were fatal in 6 runs of 8. Dialling
faster only near the limit would not help a cut of 5 s followed by one of 9.5 s. Dialling faster throughout
would, with six attempts at most, give each up before a slow path could answer. So the dials stay, and
short-lived probes go between them, from a budget for the whole machine. On real processes, gaps of 50 and
100 ms then passed 8 runs of 8.

The simulator found two wrong guesses. Probes stopped at a peer's hello, but that hello may be its goodbye.
And they were only for links that had had a quick handshake, but a cut can make the only handshake slow.

## After a path that dropped long packets

The second audit dropped packets of over 300 bytes for 5 to 9.5 s, left the network sound for up to 3 s, and then cut
a machine off for 9.5 s. That was fatal. The third reconnect's connection was being left alone, as above, so the link waited
for TCP's own retransmission, by then seconds away, and its silence ran on into the cut.

Dialling on regardless would bring back the starved peer's failure. `TCP_RTO_MAX_MS` needs Linux 6.15 and goes no lower than
1 s. A padded hello would test the path, but a starved peer passes that test too. None of these was built. The kernel
already tells the two cases apart: it resends to a bad path, and not to a slow process. So the connection is now replaced if it
is resending and has not got 1 KiB across, checked twice a second. A busy machine is dialled no more than before, and a
lossy path keeps the part of a frame that it has carried. The first records after a reconnect are also acknowledged after 10 ms
rather than 200, since only that stops the 15 s from running.

On the fake wire, the link is back within 500 ms of the end of any such fault of up to 9.5 s. On real processes, faults of 7 and 9.5 s
with a cut 1 s later were fatal before and are delay now, as are all twelve of the audit's pairs of length and gap. A permanent fault
is still fatal after 16.0 s. The simulator now has the short fault and its cut, in 3% of its seeds: without the check 10 of the
first 2,106 seeds fail, and with it none of a million. Gaps of half a second passed too, in four runs on real processes. 1,000 local
nodes on two cores made 521 and 725 reconnects before, and 686 and 257 after.

The checks end after 9.5 s. That bounds the redials, and leaves one connection the time that a kernel with `tcp_mtu_probing`
takes to try shorter packets: 3.1 s, on a bare socket.

**Wrong guesses.** That a job on such kernels survived a permanent fault before: it did not, and does not. The proof travels with
the first frames and is dropped with them, so each end holds a connection that the other has not taken up. With the proof sent
alone the job lived, but had not made ten steps after a minute, which is hardly better than an error. And in one simulated seed
data then trickled through the fault, so that the job neither failed nor finished in time. That change was taken out.
The first test on real processes passed on the old code: it dropped only packets of over 1,200 bytes, and cut off another
machine than the collector's. A fault of 6 s passed too, presumably because a retransmission fell into the gap.

## Bytes that nobody has vouched for

**Problem.** Each KiB of an unfinished frame used to end a silence. Someone on the path could send a header
that announces 264 KiB and then a KiB now and again, and so hide a dead machine for many minutes.
`TrickledBytesCannotPutOffTheVerdictForLong` still had no verdict when it gave up after 100 s.

**Options.** Counting only whole frames, or allowing a frame a fixed time, kills a slow but honest link: the
test of a frame that takes 33 s would fail under any allowance that keeps P6's 30 s. A tag after every few KiB
would cost every fast link, since tags are cheapest over long frames. Cutting frames shorter on slow links
does not help, because one record can be 65 KiB. None of these was built.

**Choice.** The peer's own stream is blocked by the frame, but a second connection is not. After 2 s of
unchecked bytes the receiver dials. The welcome is signed over a fresh nonce, so it shows that the peer is alive,
and the receiver hangs up and keeps the old connection, as it already did for a peer that was merely slow. No
new message was needed. Unchecked bytes still count for 5 s, because otherwise a cut of 9.5 s that began just
before the next proof would look like one of 11.5 s. The trickle now ends in a verdict after 15.9 s.

**Left open.** Someone who delays genuine frames more and more builds up a stock of them, and can play it out
after their sender has died. Telling that from a slow path would take an echo of the receiver's clock in each frame.

## A welcome that was read before the old connection

**Problem.** One simulated seed in several million, 1948223, failed a job although no pause was longer than 9.5 s. Two machines were paused in turn, four times,
and were never awake together for 32 s. Their connection was sound throughout. But each had dialled the other while it was silent. On waking, a machine found both
a welcome and the peer's last frames waiting, and happened to read the welcome first. It closed the old connection unread, and the new one could carry nothing until the
peer woke up again. That happened twice. The peer then gave up waiting and exited, and the word that the job had ended went with it.

We had believed that the peer's frames always come first, since it writes them before its welcome. That is the order on the wire, but nothing makes it the order of reading.

**Options.** The agent could read established connections before the others, but then the protocol would rest on an order that each event loop has to keep. Or the
link can put the decision off.

**Choice.** A dialer that still has a connection notes the welcome, and answers it at the end of the turn. If the old connection has spoken by then, it stays.
`MachinesThatAreNeverAwakeTogetherKeepTheirConnection` failed before this change. A link that really needs a new connection still needs both machines in turn. And a turn
that does not get to the old connection, because over 128 are ready or its first frame is incomplete, still replaces it.

## A link that rested in the middle of a frame

**Problem.** Seed 2974098 failed a healthy job. One end of a direct link had released it, and so closed it after a short time without a record. The other end
was still sending a frame, on a path so slow that the frame took longer than that time. It dialled again and sent the frame from its start, with the same result,
until the link was given up after 15 s. With the real timer of 300 ms, that takes a path of under 1 MB/s.

**Choice.** A link does not rest while it holds part of a frame. Counting each arrival of bytes as use would not do, because the next bytes can be a whole round trip
or a retransmission away. `AReleasedLinkDoesNotRestInTheMiddleOfASlowFrame` failed before this change.
