# Fine points of the protocol

[Asking ahead](asking-ahead.md) has since replaced the late data, the spare offer and the unused tags that are described here.

This is a record of the policies, timers and rare cases in full, as they stood when lanes had just been added.
[The protocol](../docs/protocol.md) has the main rules, and is kept up to date. Paths are under `src/protocol/`.

## Who gets a grant

The code is in `rank/channel/receiving/grants.cpp` and `grant_line.cpp`.

Held channels are granted slots in turn. While any of them is waiting during an episode, the pool accepts no new message
of the program that it has not granted. Slots that a sender does not use come back with its `kGrantEnd`.

Grants in the wrong order would fill the pool with messages that are wanted later, and each receive would then cost a
query's round trip. So the grants follow two habits of a program, once 16 receives have shown them (`habits.h`).

- **It walks through its senders by rank.** Grants go to the senders just ahead of it, each for as many messages as it
  has lately taken from one sender in a row. After a receive or a successful probe from any source, they go by turn again.
- **It takes one tag after another from any source.** Grants go to the senders whose oldest message has the present tag,
  and end where that tag does. After each round, one other sender may send one message, so that none starves.

A grant fetches only a sender's oldest messages. A program that takes tags in another order than they were sent still
pays a round trip for each.

A sixteenth of the pool, and at most 2 MiB, is kept back from the program's ungranted messages. It lets collectives run
while the pool is full, and leaves room for granting ahead of the program.

A small pool may be unable to hold an eager message at all. Such a message is granted one slot for its envelope, and
then travels by rendezvous.

## Trimming, and who is asked for data

A rank that is short of slots during an episode is *closed*. That is a hint about the whole rank, and says nothing about which of
its channels are held. Granted messages are never trimmed, but others are even if a receive is posted, which a source cannot know.
A trimmed message, like a late one, is rejected without beginning an episode.

A `kReject` races with the recovery: it leaves at once if its machine has not stopped yet, and otherwise after the resume. Either
will do, since the first grant travels behind it. On `kReject` the sender withdraws the numbers of the rejected messages, and numbers
each afresh when it sends it again. So a message that has left out of turn makes no gap in the numbers.

A query asks for the data too if its receive names the source. For `MPI_ANY_SOURCE`, one sender at a time is asked for data and the
others only for envelopes, and a probe never asks for data. If an offer is not used, the receiver discards its data, and the message
stays in the backlog. An offer of a rendezvous message carries only the envelope.

## Who gets the room on a path

The code is in `rank/channel/output_turns.h`, and in `Sender::emit`.

A program can send faster than the network carries, for hours. Whatever else its rank has to send must still get
through, so nothing comes first for ever.

**Channels take turns.** A turn lasts until the channel has sent all that it has due, or its path is full. A channel that
has sent something then goes to the back, and one that found no room at all keeps its place.

**Within a channel,** answers to the peer go first, and then a request to acknowledge or to cancel. Messages and the chunks
of large messages take turns after those.

**An outbox that has been full takes nothing until it is half empty.** Otherwise short packets would take each bit of
room as it came free, and a long one would never fit.

## The cost of queries

The code is in `rank/channel/receiving/search.cpp`. What this section describes decides only which query is sent next.
Every match is made by [the four rules](../docs/protocol.md#a-receive-past-a-full-pool), so the order of messages does not
depend on any of it.

**Grants and queries.** A grant overrides a query that is outstanding, whose answer is then ignored. Only a matched
probe takes a message while a query is outstanding, and that answer is ignored too. An offer stays true until its
message leaves the backlog, so each channel remembers its last one.

**Many posted receives.** If every `kNewSend` made the receiver query again for all N posted receives, N messages would
cost N² queries. So the notice carries the new message's communicator and tag. The receiver keeps that as a hint, and
queries again only for the receives that it fits, until the answer is `kNoMatch`. To bound this traffic, a sender may
send one notice for each `kNoMatch` that it has sent. The last one that it may send carries no tag. On such a notice, or
when it already has 4,096 hints, the receiver finishes its pass over the posted queue and starts another. Notices thus
never outnumber queries, and the queries grow only as N.

**Receives from any source.** Querying thousands of senders is expensive, and the next granted message usually satisfies
such a receive anyway. So the receiver queries for it only when the grants have stopped, or when 256 of them have passed
it by.

**When the data comes along.** A receive that names its source will almost surely take the offer, so its query asks for
the data too. A receive from any source must not be matched with an eager message whose data is still at the sender,
because that sender might freeze while others have messages ready. So it is matched only when the data has arrived, and
one sender at a time is asked for data on its behalf (`data_queries.h`).

**Frozen senders.** A sender that does not reply must not keep the receiver from the others. If nothing is heard of any
grant for 25 ms, the grants count as stopped. Their slots stay reserved, but three quarters of the slots that are kept
back may then be granted to others. If a query for data is not answered within 25 ms, twice as many senders are asked
next. A sender behind a slow network would lose every such race, so the data of one reply that came too late is kept for a
later receive (`late_data.h`). Another late reply replaces it one time in sixteen.

**Who is asked first.** Held senders are asked in turn, in one order for all patterns. A program that receives several tags in turn
could find the same senders in front every time. So one round in eight begins with a sender that is drawn by lot.
A large message goes to the first sender that is known to have one, and a far sender's last offer may always be for the wrong tag.
So one of the offers that later ones have replaced is kept too, again by lot (`spare_offer.h`).

**Polling.** A program may call `MPI_Iprobe` with any number of patterns in turn, but the receiver's memory is bounded.
It remembers 640 patterns, and two more for each rank of the job. A new pattern evicts a random one. Some entries of
that cache are replaced very seldom, so that every pattern stays long enough to be answered in the end, whatever the
program's rhythm (`pattern_cache.h`). Offers for probes have a cache of the same size, from which only another offer can
evict them. The pattern of a blocking probe is never evicted. A `kNoMatch` also names the run of tags around the queried
one that no message in the backlog has, and probes for those tags need no query. So polling costs a round trip for each
tag that the sender has waiting, and not for each tag that the program tries.

**Long queues.** The posted queue, a channel's unexpected queue and a backlog are lists. One in which a search has
passed more than 256 items gets an index by tag (`rank/base/tagged_list.h`).

## Cancelling a send

The code is in `rank/channel/sending/sender_cancel.cpp`.

Only the receiver matches, so a send that the receiver may know of cannot be cancelled without asking it. The sender
sends `kCancel`. The receiver forgets the message, and sends `kCancelAck` after any `kTake` that it has already decided
on. A held sender answers no grant or query while it has a `kCancel` still to send, because no message may pass one that
could yet be taken.

A send that had completed by being copied takes the place of its copy again, if the copy is still unacknowledged. The
data stays in the copy, which gets its place back if a matched probe turns out to have taken the message. If the
copy is gone, the sender names the message by its number on the channel. Both ends count in 64 bits, so a number never
wraps around. But after a rejection the numbers are given out again, and the request does not know what became of its
copy. So the channel counts its rejections, and the cancel fails if there has been one since the message was sent.

If a matched probe has taken the message and its receive has not begun, the `kCancelAck` says so. The receiver will then
pull it in chunks, and never read the program's buffer. So the sender copies it, however long it is, as soon as the send
limit allows, and the send is done. A long buffered send has its copy already, and gets no other.

## Credit

The code is in `agent/flow/`, and the amounts are in `credit_limits.h`. They are those for the default pool, and a
smaller pool scales them down.

| Credit that a machine gives | Amount | Meant for |
|---|---|---|
| standing | 2 MiB, split evenly among the other machines | small messages, with no round trip |
| standing, to a heavy pair | 256 KiB each, for at most 24 pairs | halo exchanges |
| ample, in place of standing | 12 MiB, split evenly; at most 512 KiB each, and none in a job of over 97 machines | bursts that recur |
| loans | 8 MiB in all, 1 MiB over any one link, and 256 KiB in one loan | bursts |

Because the destination bounds what may cross each link, a relay never has to refuse a record. It only copies records
from one link to another, and counts them.

**Ample credit.** Through a relay, a loan takes four hops. So a flow that has had to borrow gets more standing credit from
then on, except amid a long flood, and the machine lends only half as much. It withdraws all such credit for 10 s at any recovery, or when one of
its pools has less than 16 MiB free.

**Less credit near an overflow.** Whatever is in flight at an overflow must be drained and sent again. So a machine
lends only 2 MiB while one of its pools has less than 16 MiB free, which for a pool of about 17 MiB or less is always.
It lends 512 KiB while the last 2 MiB of a computing rank's pool fill. For the same reason, a computing rank's inbox
takes only 256 KiB while its pool has less than 16 MiB free.

**No credit lies idle.** A thousand flows that each held part of a packet's worth could use up the whole budget. So a
request ends on a packet's boundary, and a loan that cannot be used goes back at once.

**Few requests.** A slow machine pays for every frame, however small. So a request also asks for the next standing
credit, which then needs no record of its own. The links take turns, and each is lent at once as
much as fills a frame.

**Busy ranks.** A rank may stop reading its inbox for seconds, for example inside a user's reduction, but the flow that
feeds it also carries packets for other ranks. When a packet has waited 10 ms for room in an inbox, that rank is
*busy*. `kCredit` then lists it, and the sources withhold its packets while those for other ranks pass. The packets that
have already arrived are set aside, up to 20 MiB, and their credit returns. The rank stops being busy when it has read
all of them. A source withholds about 8 MiB in all. A rank that sends more than that to busy ranks must wait, and its
packets for other machines wait with it, since they share one outbox.

**Frozen borrowers.** A frozen sender or relay would keep its loans, and with them the budget. So a loan is overdue when
it has stayed unused for four times as long as usual, and at least 20 ms. It is still valid, but up to 8 MiB of overdue
loans, and 1 MiB on any one link, do not count against the budget. That is enough for 32 frozen senders with the largest
loan each, or for four frozen relays. Beyond it, the others wait.

## Heavy pairs

The code is in `agent/flow/heavy_pairs.h` and `agent/flow/outflows.cpp`.

A relay doubles the latency between two machines, but a machine cannot afford a direct link to every other. It has
places for 24 heavy pairs. A pair completes a round whenever 64 KiB, or eight small messages, have gone each way, and
its first round wins it a free place. When no place is free, it displaces a pair that has been quiet while it completed
three rounds at least 20 ms apart, and is then safe for a second. So the places follow a program from an alltoall at its
start to its halo exchange, and stay put while all peers are alike.

A flow takes the direct link while both ends count the pair as heavy, and returns to its relay afterwards. Packets on
the new route must not overtake those on the old. So the flow pauses, sends a marked `kCreditRequest` along the old
route, and switches when the destination has answered it. A link that has been given up closes its connection after
300 ms.

## What the drain covers

The code is in `agent/recovery/drain.cpp` and `agent/recovery/fan_in.cpp`.

**Speed.** The first report of an overflowed machine is the alert, and goes to both of its parents at once. A stopped
machine acknowledges its data at once, and `kDrainAck` carries the epoch. So the stop also runs backwards along the
routes into the collector, and reaches the senders of a burst in two hops. A parent sends one report when its whole
subtree has confirmed. If that takes longer than 8 ms, and 4 ms more for each level below it, it sends what it has and
updates that later.

**Relays.** A relay may confirm, and only then be handed another packet by a source that stopped later. So a relay
answers only for the packets that it passed on before it confirmed. For a later one, its `kDrainAck` names the next
link, and the source lists that link as undrained until the relay acknowledges again. Thus every packet in flight keeps
some link of its route undrained in somebody's report, and a report stays true however old it is.

**Lanes** are [drained with the links](../docs/lanes.md#during-a-recovery).

**TCP connections between ranks** are drained: a machine lists its link to another as undrained while the data of
[a large message](../docs/large-messages.md#during-a-recovery) is in flight to it. The recovery does not wait for bytes that
stay in the sender's socket because the receiver is not reading. They belong to a receive that is already matched, and
need no slot.

**RDMA reads are not drained.** Only a rank sees its [reads](../docs/rdma.md) end, and a recovery waits for no rank. A rank
starts no read during a stop, but those that it had started go on. So up to 16 pieces of 512 KiB for each receiving rank
may cross the fabric during a stop or after the resume. They too belong to matched receives and need no slot. The
packets that arrange the reads are drained like any others.

## Rare cases of the fence

The code is in `agent/recovery/fence.cpp`, and the timeouts are in `recovery_limits.h`.

**A machine that freezes just after it has confirmed** is not silent. It shows only as several undrained links with one
end in common, and it is fenced in their place. A sound machine looks the same for a moment when its frozen peers wake. So if a machine
confirms only after the root could have fenced it, its links count against nobody else for 25 ms.

**The two roots may decide at the same time** and on different evidence, for example when one of them can hear the job
but cannot be heard. Each machine then resumes on one of the two decisions, and each decision keeps the limit of 2%. The
roots do not agree on one list, because each must be able to decide while the other is frozen.

The job has still gone on without 2% at most. Consider the decision that was made first. Every machine that it does not
name had already stopped and drained, and no machine can resume before it. So the later decision adds only names that
the job did wait for, and whose reports had not reached that root. Such a name has one cost: a machine that finds
itself named, and has overflowed, asks for another recovery.

So the report names only the earlier decision, once [the recovery has been timed](#timing-a-recovery). That gives the order to within a
round trip. If the two were closer than that, machine 0's counts as the earlier, unless it may have been over 10 ms later. In that case
the report lists each decision's names apart, and also their union.

**The whole job waits** if the overflowed machine freezes before it has confirmed, if both roots freeze, or if more than
2% of the machines do. It may also wait if more than about 5,000 links are undrained, because a report has to fit into
one record. On 1,000 machines that takes `--routing direct`. On 10,000, some 25 frozen machines to which all their
neighbours have sent can be enough.

## Timing a recovery

The code is in `agent/recovery/timing.cpp` and `agent/recovery/freeze_watch.h`.

The report gives two times for each recovery. Its *time* runs from the first rejection until every running machine has
resumed. A machine is left out only if its own timer shows that it was frozen for over 20 ms, it resumed within 20 ms of
waking, and it had neither overflowed nor [been cut off](bugs/freeze-excuses-a-cut.md). To notice a freeze, an idle agent wakes every 50 ms, and every 4 ms while it is
stopped. The *strict time* leaves nobody out.

The first rejection and the last resume happen on different machines, whose clocks need not agree. So about 50 ms after
a resume, each parent in the first tree asks its children how long ago these events happened in their subtrees. The
reply was written after the request left and before the reply arrived. The parent can therefore place the rejection no
later than it was, and the resume no earlier. Both times are never too low, as long as the clocks run at the same rate
to within 0.01% and none stands still. They are too high by about one round trip for each level of the tree, and a slow
round trip is repeated.

Nothing waits for this, and the next recovery may begin meanwhile. But a recovery enters the report only once every
machine has answered. Until then it is counted as unconfirmed, though its fence is already shown.

## Status and deadlock

The code is in `agent/status/`. A rank publishes its status in shared memory at each heartbeat, so an MPI call has only
to leave its name and a count.

**The status digest** climbs the tree once a second, as one record of under 800 bytes on each link, unless the last is still undelivered there. It has the subtree's
counters, its fullest pools and its evidence of a deadlock. So the root always has a summary of the whole job as of a
moment ago.

**A status poll** is made on demand, by any machine. It asks every other machine along the grid. Some may be silent, so
it asks twice more at intervals of 400 ms, by a detour through machines that have answered. A request names its route,
so relays keep no state. Neither digests nor polls wait for credit or for a recovery. A poll does use links that were
idle, so it can find a cut that no traffic had met, which is then fatal after the usual time.

**A deadlock** must be proved, since a job that is only slow must not be reported. A rank counts as blocked if all its
threads that may call MPI are waiting and none has been woken, it has nothing to read or send, and it has begun no call
and moved no packet since the last look. The digests carry the shortest time for which any rank has been blocked, and the number of packets
that ranks have sent minus those that they have read. When these reach 5 s and zero, the root makes a poll, because
digests may be stale. Each reply was written during the poll, about a status under a second old. If every rank has been
blocked for longer than the poll and that second, then all were blocked at one instant, with the counts that they
reported. If those counts balance, no packet is on its way that could wake anyone.

## The stages of a job

A job passes four stages together, each by a fan-in and a fan-out on the first tree. The code is in `agent/lifecycle/`.

1. All links are up. Until a machine learns this, it bears with
   [a slow network](../docs/links.md#while-a-job-starts) for as long as `--join-timeout` allows, provided that it can reach machine 0.
2. Every machine has learnt that, and now holds its links to the limit on silence, and all ranks have called `MPI_Init`.
   Only then does that call return.
3. All ranks have called `MPI_Finalize`. Until then a rank still serves its backlogs, and any exit counts as a crash.
   A rank counts only once its receivers have answered its `kLastFlush`, so that freed receives get their messages.
4. All ranks have exited. A machine leaves once its children have acknowledged that, and its parent its `kGoodbye`.

A dead peer and a slow one look the same at first, so failure is decided by time. Each rank and its agent show each
other a heartbeat every 250 ms, and so do the two ends of each link of that tree. Other links are watched while they
have something unacknowledged. A link that waits in vain [asks its peer by datagram](../docs/links.md#slow-or-dead), so a slow
peer is still heard. A machine declares the job failed when a fault has outlasted `--silence-limit`, or at
once if one of its ranks dies. It blames itself if it finds that it has been frozen for that long. Within a machine,
time in which the kernel shows a process as waiting for a processor is no silence.

The limit is 10 s by default, and the timer adds 0.9 s to it, because a silence looks up to one heartbeat longer than it
was, and a healed link must be dialled again. Promise P6 leaves a margin on both sides of those 10.9 s: 9.5 s is always
survived, and 11.5 s is fatal, [with few exceptions](../docs/limits.md#failure). A link's silence may be a short fault at each of its ends,
so it is [judged when it ends](../docs/links.md#slow-or-dead), or after 20 s at the latest.
P6's 30 s are the time from the fault until every survivor knows.

The decision to fail the job is final. It fails all pending and later calls of the machine's ranks, and `kJobFailure`
spreads it over every link. If the network is cut, each side decides for itself.

SIGTERM is not yet a failure. `kTermination` spreads it along the first tree, every machine signals its ranks, and the
job fails only if they outstay `--grace`.
