# Fine points of the links

This is a record of every rule by which a link tells a slow peer from a dead one, as they stood when lanes had just been added.
[The manual](../docs/links.md) has the main rules and the formats, and is kept up to date. [congestion.md](congestion.md) and
[cold-start.md](cold-start.md) say how the rules came about. [rare-seeds.md](rare-seeds.md#the-second-search) and [congestion.md](congestion.md#too-many-dials) have later rules. The times are in `src/protocol/agent/link/timers.h`.

## Slow or dead

A silent connection may mean a dead peer, a cut or a full queue. Giving up too soon kills a healthy job, and dialling
again adds to the queue. So a link that has waited 0.5 s in vain asks. It sends a *ping*, a small UDP datagram that waits
behind no data. The peer's *pong* says how many of the link's bytes have reached it. If pings go unanswered the link
also dials, since a handshake carries the same answer, and then hangs up. So links work where UDP is blocked. A machine
that has never had a datagram, not even for the ping with which a link begins, makes a short-lived dial in place of nearly each ping
once it has asked for 2.5 s.

The links of the tree wait for a heartbeat every 250 ms. The others wait only while something is unacknowledged.

**Is the peer alive?** A silence of 10.9 s makes it a suspect, and one of 20 s is fatal. That deadline is in real time. It has
room for two overlapping faults of 9.5 s, and if a third such fault holds the news up, it still arrives within 30 s. A machine
that wakes from a pause past the deadline gets 250 ms to read what has come. A raised `--silence-limit` moves both times by as much.

A whole frame or an answer ends a silence. But the kernel of a stopped machine goes on sending its backlog, so the deadline never
counts from more than 3 s after the last *proof* of life. An answer proves that the peer lived when it was asked. In the tree, a
frame is proof only if it cannot have waited, or if it echoes a bit that this end has flipped since. A link whose proof grows old asks.

Dials that are refused for 10.9 s are fatal at once, since no queue and no pause of the peer explains them. Gaps of over 1.5 s between refusals do not count, up to 10.9 s in all.

**If a suspect is heard again,** the link judges in hindsight whether that was one fault. It leaves out the machine's own pauses, and
any spell of under 10.9 s in which the machine reached none of its neighbours in the tree. If the two ends each had a short
fault, each finds its own in that way. A leaf of the tree cannot tell its parent's fault from its own, so the parent judges for it.
A full queue may lose the answers for seconds before a cut and after it. So if nothing at all has come for 5 s, the fault is over with the first packet of any kind, and where datagrams pass
it began with the last. That may be a bare acknowledgement, or a segment behind a lost one, [of which only the kernel knows](bugs/burst-before-a-short-cut-kills.md).

A machine in a rack that is cut off still reaches its own rack. So every link of the tree that has been cut for 1.5 to 10.9 s tells the whole
job when that ends, even if only the peer's kernel answers. A silence also leaves out such an *outage* if the two began or ended within a second of each other. Outside the tree or under
congestion, a link does not know when its fault began, so any outage that was under way then counts. A verdict
waits up to a second for that news. What remains is fatal if it is over 10.9 s and two round trips, or six where only dials get an answer.
Behind a deep queue, or under any congestion without datagrams, a fault cannot be timed, and the job goes on. [Witnesses](witnesses.md) can excuse a silence too.
No stage of the job passes while a case is open.

A peer that has waited a second or more for a processor says so in its answers for the next 5 s. The link then leaves the verdict to that peer, which
knows how much of its pause was a stop.

**Would a new connection do better?** Only if the peer answers, and the connection has stood still for a second in either
direction, as it does when TCP has backed off during a cut. The new connection goes on at the very byte where the old one
stopped. If new connections stand still too, the path cannot carry data, and the link is lost after 16.9 s. If none comes up, TCP
is simply silent, and has until the deadline of 20 s. Pauses and long silences within the stall are left out of both, up to 26.4 s in all.

**Congestion** starves some connections for half a minute while short packets pass, which looks just like such a path. But
other connections crawl meanwhile. So when a frame takes over 0.5 s to come in, its machine counts the network as
congested, and says so in its answers. Answers that keep taking over 0.5 s show a *deep queue*, as does a frame that crawls in while no answer comes, and count too. So do two in a row
that take over 0.1 s, if a ping was lost between them. A link then leaves its
connection to TCP for 11 s, and outside the tree asks only after 2.5 s. Standing still is no failure until 20 s after the last sign of
congestion.

A short queue can be so full that nothing crawls and no answer is late. So a link that has stood still for 4 s sends *trains*: bursts of
datagrams as short as a ping, which together take as much room as a packet of full size. A path that drops long packets passes them all.
A full queue drops the tail, and that is a sign of congestion too, though [longer wagons are then tried](bugs/udp-rate-limit-hides-dead-path.md). So are dials that keep taking far longer than pongs, as where TCP has a queue of its own. Trains
then prove nothing for a link whose dials are not quick.

While there are such signs, the link also *probes*. A probe is a dial whose hello comes behind a packet of full size. Congestion lets some
through, and a path that drops long packets or all of TCP lets none. A probe has failed only if there was room for it: if the train right behind it
came through, or without datagrams if the peer is awake and the handshake took under 10 ms. The excuse of congestion ends once probes have failed for so long that
four of them lie outside any fault of 10 s. Without that evidence it lasts for up to five minutes. One link of a machine may probe twice a second, if its path has no queue or
has just had room. The others take turns, one every 2.5 s.

Questions can fill a slow cable themselves. So while any link's answers come late, the machine pings a tenth as often, but at least every
1.5 s on each link. It dials every 2.5 to 5 s, and not just to ask while datagrams pass. A suspect is asked more often again.

When the job fails, the news must not wait behind a backlog. A link that has not delivered it in 0.5 s sends it in the
first frame of a new connection. Every pong and greeting also carries it as a flag, for a path that passes nothing longer. The peer
then waits 3 s for the reason, or up to 10.9 s under congestion. A lost link still answers, so that a peer that comes back is told.

| State | The link | It leaves the state when |
|---|---|---|
| queued | waits for [its turn](../docs/links.md#while-a-job-starts) | that comes, or the peer calls |
| calling | dials for the first time | it has a connection |
| connected | carries frames | it has waited in vain |
| in doubt | pings every 10 ms, or 50 ms under congestion, at most 200 times a second for all links, and soon dials too | it hears, or gets an answer |
| stuck | dials, and keeps the old connection meanwhile | either connection moves |
| disconnected | dials every 250 ms, or if it is idle after 10 s | it has a connection |
| resting | has closed its connection, 300 ms after it was released | it has one again, for a record at either end |

## While a job starts

Some networks set up the path between two machines only when it is first used. The first packet can then take seconds, and
far longer if every machine asks for all its paths at once. So a starting job is gentler and more patient.

- **New links take turns.** A machine has at most 4 first dials unanswered, and each answer lets the next link
  go. A dial that has waited 5 s stays, but makes room for another, up to 16 in all. The links of the tree go first.
- **A link has one dial at a time,** which lasts up to 10 s, and sends no pings.
- **Silence is only delay until the start's deadline,** which is `--join-timeout` after the end of the join. From 11 s before
  then, links that are up behave as usual. So the deadline does not end a start whose links are all up: under congestion each may stand still for 326 s at a time.
  Their usual questions and dials can also [choke a very slow cable](../journal/bugs/start-chokes-a-slow-cable.md), which a longer timeout avoids.
- **The paths to machine 0 are an exception,** because the join has opened them. Once a start has taken 5 s, or at once if it had to call again for the join's answer, every machine has a link to machine 0, and both ends
  send a `kCheckIn` twice a second. Such a link asks in haste only after a silence of 5 s, and is lost after a silence of 20 s, or if it is not up within that time. Until it is, its
  other end dials machine 0 every 50 ms. It rests once `MPI_Init` returns. If `--interface` names another network, the machines check in
  at the join's port instead, with a limit of 22 s. There are no check-ins with `--local-nodes`, or if machine 0 has too few descriptors for them.
- **A refused dial means that the peer's agent has gone,** since it listens from before the join. If no handshake
  succeeds within 10.9 s of a refusal, apart from the dialer's own pauses, the link is lost.

When a machine learns that all links of the job are up, its patience ends within 10.9 s and the usual deadline applies, however long the ranks take to call `MPI_Init`. No rank leaves `MPI_Init` before every
machine has learnt it; see [the stages](../docs/protocol.md#stages-and-failure). A direct link that is opened later takes its turn in
the same way, but has no deadline, because its traffic goes through a relay until it is up.

## Acknowledgements and descriptors

Each end opens a connection with an empty frame, from which the other learns where to go on. A frame that was cut short is
sent without the bytes that the receiver has kept, and its new tag covers those too. An acknowledgement rides on the next frame, or
goes alone after 200 ms or 384 KiB. An idle link sends an empty frame every 7 s, so that the network does not forget its path and [a cut is noticed](bugs/idle-path-cut-told-late.md).

A link needs one descriptor, up to six more while it dials, and six while it probes. Once unfinished handshakes have a quarter of the
agent's descriptors, each new dial replaces its link's older ones. All links share one UDP socket.
