# Large messages from rank to rank

## The problem
Every byte between two machines passed through one agent thread on each, and was copied six times. With 16 ranks as 2
nodes on 16 cores, eight streams of 1 MiB together moved no more than one did, and a fifth of what the peers move.
[docs/large-messages.md](../docs/large-messages.md) describes what was built. This entry says why.

## Choices made by reasoning
These alternatives were not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who dials? | The agents, on their port; they pass the socket on | A port for each rank needs holes in firewalls, and puts the job's key and the defence against strangers into every program. |
| How does the socket reach the rank? | The rank calls a local socket at its first large message | An inherited socket needs changes to every launcher, and is lost if the program closes its descriptors after `MPI_Init`. |
| One connection for a pair, or one for each direction? | One for each direction, dialled by the receiver | Halo neighbours always dial at the same moment, so one would need a tie-break. Pulls would also queue behind data. |
| How does the pull travel? | On the connection | Through the agents, the pull and the release would each cost two more wake-ups on a machine whose cores are all taken. The release still goes that way as well, so that a lost connection never needs a record of finished messages. |
| How does a thread sleep on a futex and a socket at once? | A watcher thread, switched off while the rank polls | Sleeping in `epoll` would need every rank to hold a descriptor for each other rank of its machine. |

The first version made `libmpich` depend on OpenSSL, and an existing test refused that, rightly: it cost each process
1.5 ms and 0.4 MB at its start. It is now loaded only by a rank that has no other code for GMAC.

## The drain
The agent must see a connection empty without the rank's help, so it keeps a copy of the socket. Three things were not
as the starting design supposed.

**The agent must not lock the socket.** `TCP_INFO`, `setsockopt` and `shutdown` all wait for a lock that a rank holds
during its copy, including any page fault in it. A slow fault would silence the agent and end the job. `SIOCOUTQ`,
`SIOCOUTQNSD` and `poll` take no lock, and are all that the agent uses. The kernel also acknowledges nothing while the
lock is held, so the receiver touches a frame's pages first. That cost nothing that showed.

**No window is sure to fit the receiving socket.** The plan was to keep so little outstanding that the other kernel would
always accept all of it. But most systems allow a socket only 416 KiB, and TCP promises no share of that. So data behind a full
window counts as still being at its source, once it has stood still for 0.5 ms.

**Arrived is not acknowledged.** A trace of the drain showed most waits to be for delayed acknowledgements, of data that
lay unread in the receiving socket. A rank now asks for an acknowledgement whenever it has emptied its socket, the delay is
shortened where the kernel allows that, and the drain ignores the small frames that travel against the data. What
remains is a timer of the kernel, not a wait for a rank. Comparing byte counts between the agents would remove it, but
the receiver's count needs the lock.

With halos of 1 MiB in flight at each overflow, 32 ranks as 4 nodes, three runs each:

| a recovery, ms | median | longest |
|---|---|---|
| chunks | 0.3, 0.3, 0.3 | 0.5, 0.7, 0.8 |
| connections | 0.6, 0.6, 0.5 | 1.9, 1.8, 1.2 |

So **these recoveries did get slower**, by about the time that a receiver needs to empty its socket. The first version,
which looked once a millisecond, waited for pulls too and gave a rank 2 ms, had a median of 3.2 ms on a loaded host.
A recovery that finds no large message in flight pays one system call for each connection. Nothing was measured on real machines.

## Speed
All figures are from quiet virtual machines with 32 cores of an EPYC, on loopback, with every answer checked. Each table
is from one machine, and these differed, so figures compare only within a table. Runs vary by 10 to 20%.

**The first version.** Two runs of Sluice, and the best setting of the better peer.

| | chunks | connections | peer |
|---|---|---|---|
| eight streams, GB/s | 1.5, 1.6 | 9.8, 8.2 | 13.5 |
| main job with halos of 1 MiB, million steps an hour | 0.20, 0.20 | 0.45, 0.40 | 0.55 |
| allreduce of 1 MiB, ms | 4.1, 3.8 | 4.3, 4.1 | 2.6 |
| broadcast, ms | 2.7, 2.5 | 3.0, 2.9 | 1.6 |
| allgather, ms | 58, 58 | 30, 30 | 33 |

The guess was that wake-ups made the rest of the gap. But none of these changed the streams or the main job by more than the noise:
never waking the background thread, spinning for 20 ms, frames of 128 or 512 KiB, other limits on unsent bytes, smaller socket
buffers, or prefetching for the tag. Frames of 64 KiB cost 10%.

**The tag.** A profile showed GMAC taking longer than both copies together. The processor, a Zen 3, has no AVX-512, and
Debian's libraries then multiply 128 bits at a time although it can do 256. No packaged library does better, so
we tried code of our own, in 8615ca6. It made the same tags as OpenSSL. On one core of a Zen 5 it runs at 16 GB/s, against 6.1 for
Intel's AVX2 code, 8.2 for OpenSSL and 25 for Intel's AVX-512 code, which stays the choice where it can run. On the Zen 3, eight streams
rose from 9.4, 8.2 and 8.6 GB/s to 10.9, 10.0 and 10.7. With no tag at all they gave 10.3, 10.7 and 10.7.

**That code was taken out again,** as [an earlier one was](link-mac.md) and for the same reason: cryptography is not our idea, and this is the one
place that guards every byte. So on processors without AVX-512, eight streams are about a fifth slower than the figures below, which were measured with it.

**The collectives** had gained nothing, because they avoided the rendezvous on purpose, and so stayed on the agents. The allreduce's
slices of 32 KiB now use one, which took it from 4.2 and 4.6 ms to 3.2 and 3.0. The broadcast was bound within each machine, where
seven ranks read the same pages of one. Two cures were built:

| broadcast of 1 MiB, 32 ranks as 4 nodes | ms |
|---|---|
| as it was | 3.3, 3.2 |
| a chain within each machine | 2.5, 3.1; with pieces of 128 KiB between machines 2.3, 2.1 |
| a binary tree within each machine | 2.4, 2.9; with those pieces 2.4, 2.3 |
| **a lane for each place in a machine, pieces of 128 KiB** | **1.8, 1.8** |
| lanes with pieces of 64 KiB, or of 32 | 3.8, 3.8; 4.3, 3.8. These are eager, and so pass through the agents |

Lanes won. By reasoning they lose where the network is the limit and the tree of machines is deep, so a broadcast to more
than 4 machines uses them only if it is long.

**The result,** on two machines with a Zen 3. Every run is given, of Sluice and of the better peer's best setting.

| | Sluice | peer | ratio of medians | target |
|---|---|---|---|---|
| eight streams, GB/s | 10.9, 10.0, 10.7 | 12.9, 12.2, 12.6 | 0.85 | 0.85 |
| on the second machine | 9.8, 10.2, 9.3, 9.6, and later 11.6 | 11.3, 12.4, 12.0, 14.2, and later 12.8 | **0.79** | |
| main job with halos of 1 MiB | 0.48, 0.40, 0.43 | 0.46, 0.51, 0.47 | **0.92** | 1 |
| | 0.47, 0.44, 0.48, 0.47 | 0.54, 0.57, 0.54, 0.57 | **0.85** | |
| allreduce, ms | 3.0, 3.5, 3.5 | 3.1, 3.0 | **0.88** | 1 |
| | 2.9, 3.6, 2.9, 2.8 | 3.1, 3.5, 3.0 | 1.08 | |
| broadcast, ms | 1.55, 1.73, 1.78 | 1.88, 1.76 | 1.05 | 1 |
| | 1.53, 1.72, 1.50, 1.83 | 1.91, 1.79 | 1.14 | |
| allgather, ms | 35.3, 36.2, 34.8 | 37.3, 35.5 | 1.03 | 1 |
| | 33.4, 31.0, 34.9, 31.2 | 34.1, 35.4, 33.2 | 1.06 | |

The main job misses its target. With no tags at all it gave 0.47, 0.44 and 0.47 on the first machine, so they are most of
that machine's gap. The rest is not explained. Only the second machine ran the last change, in which a stream says "fetched" just for
its last message. That raised a stream of 65 KiB messages from 1.2 to 1.6 GB/s, and did nothing that showed at 1 MiB.

**What it costs.** One pair of ranks whose agents have cores to spare loses at small sizes. The agents had made a pipeline of four
cores, where the two ranks now do all the work. Medians of three, on the first machine:

| one pair | 65 KiB | 128 KiB | 256 KiB | 1 MiB | 4 MiB | 16 MiB |
|---|---|---|---|---|---|---|
| ping-pong, µs, chunks | 79 | 111 | 190 | 404 | 1,405 | 6,210 |
| connections | 117 | 172 | 268 | 420 | 1,119 | 4,664 |
| stream, GB/s, chunks | 2.1 | 2.2 | 3.0 | 3.1 | 2.5 | 2.2 |
| connections | 1.2 | 1.4 | 2.5 | 2.9 | 3.4 | 3.5 |

A single stream of 1 MiB gave 2.7 GB/s against 2.3 in chunks on the first machine, and 2.7 against 3.1 on the second, where
MPICH reached 4.5. On a loaded Zen 5 it gave 4.0 against 3.3, and MPICH 3.4. Spreading one message over two connections and
threads was not built.

Connections are used for such pairs all the same, since a job that leaves most cores idle is rare, and with a rank on every core
the agent is the limit. Once a rank had a connection, its ping-pong of 8 B took 7.7 and 8.1 µs, against 7.7 and 7.9 before.

## Connections that fall silent
**The problem.** [The audit](audit.md#findings) ran jobs behind a filter that let a connection's handshake pass, and then
dropped its data or its acknowledgements. The receiver waited for 1 s, fell back to chunks, and left that peer alone for
only 1 s at first. Then it dialled again, the handshake succeeded, and the program stood still for another second. With several peers
for each rank, each step stalled for 4 to 15 s. `connections-silent-strict` and `connections-unacknowledged` needed over 60 s
for ten steps. No message was wrong.

**The change.** The back-off had treated all failures alike. But a refusal costs the program almost nothing, while a silence
costs it a second. Since 9d2d505, a receiver leaves a peer alone for 32 s after a silence, and for 64 s if the next try fails too. A
refusal still starts at 1 s, and the first good frame on a new connection clears the record. Both scenarios then passed.
No figures were recorded for other lengths of the wait.

**The price.** A receiver cannot tell a firewall from a sender that was paused, or cut off, for over a second in the middle of a
transfer. After such a fault, that pair's large messages go through the agents for 32 s, although a connection would work again. With a
rank on every core, chunks moved halos of 1 MiB at about half the speed, as the first table under [Speed](#speed) shows.

**What remains.** The record is kept for each peer, so the first silence of every new peer still costs its second. That needs a
filter which lets the handshake pass and then drops the data.

## No message waits for a dial
**The problem.** A receive used to wait up to 1 s for its dial. Behind a firewall that drops dials, a program that changed partners
in every step paid that second for each new partner, and the audit saw steps of 10 s. The overdue dial also counted as a failure twice,
once when the receiver stopped waiting and again when its agent gave up, so the peer was left alone for 64 s.

| Option | |
|---|---|
| Wait a few milliseconds, not a second | No length suits both loopback and a busy network, and every new partner still pays it. |
| Send the message in chunks, and use the connection for later ones | It is the simplest. But a first message of several GiB would pass through the agents whole, and so would the rest of one whose connection was reset. |
| Pull chunks a piece at a time until the connection is there | Each piece costs a round trip, so the dial would still slow the data down. |
| **Pull all of it in chunks, and recall them when the connection is there** | It needs one more packet. A recall that comes too late finds nothing to break off, so the race is harmless. |

Only the last was built. The receiver became simpler: a dial has no deadline and holds no receives, so it can fail only once, and
a lost connection just gives its receives back. The price is that the start of a pair's traffic passes through the agents, so tests
that count bytes by path now [connect first](changed-tests.md#changes-made-when-messages-stopped-waiting-for-dials).

## A dial that overtook its rank's introduction
**The problem.** A launch test sometimes waited for ever for a connection. A rank takes calls once it has connected to its agent's local socket and
said which rank it is. It does that just before it sends its first large message. But the envelope travels through shared memory, and a busy agent
could pass it on, and read the receiver's dial, before its event loop came to the local socket. The agent then refused the dial, as it would for a rank that can have no connections.
No message was lost or wrong. The receiver left that peer alone for 1 s, and would have dialled again only for more data, which the test did not send.

| Option | |
|---|---|
| Dial again after a refusal, without more data | It needs a timer, hides the race, and also dials ranks that will never answer. |
| Introduce every rank in `MPI_Init` | A job without large messages would pay a descriptor for each rank, and a program that closes descriptors after `MPI_Init` would lose its connections. |
| The rank waits for the agent's answer before it sends | Its first large send would block on a busy agent. |
| Keep the call until the rank introduces itself | The broker needs another state, and a call to a rank that never does so would be refused only after 10 s. |
| **Before it refuses, the agent reads the introductions that are waiting** | The rank's system calls end before its envelope leaves, so the kernel is certain to have the introduction by then. It costs nothing for a rank that the agent knows. |

Only the last was built. The introduction can wait in two places: in the queue of callers, or on a socket that the agent accepted before the rank wrote to it.
The unit tests `RankLines.*` force both on real sockets, and failed before the change.

We ran the test's job of 6 ranks on 3 machines under MPICH's `mpiexec`, with a log of every refusal and every closed connection.

| | Jobs | With a connection missing |
|---|---|---|
| before, 48 jobs at once on 10 cores | 6,605 | 60, each after a refusal |
| after, the same | 11,794 | 0 |
| after, 96 at once on 4 cores, and 96 on 2 | 5,047 | 0 |
| after, 24 at once on 4 cores, with a sixth of the ranks stopped for 1.2 s at a time | 2,814 | 4, each after a silence |

No dial was refused after the change. The last row shows the only other cause that we found. A connection takes over the rest of the first message, its sender
stands still for a second, and the receiver [closes it as silent](#connections-that-fall-silent). That is as designed, so the test now
[gives up and says so](steady-tests.md#what-still-rests-on-time). In one more job of that row the second message met the silence, and went through the agents.
An earlier count had found one missing connection in 21 that was not put down to a refusal. A silence would explain it, but we have no log of that job.

## Idle connections
The links send a keep-alive because [some networks forget an idle path](cold-start.md), but the ranks' connections sent none.
After a long phase without large messages, the next one would have stalled for a second, and its peer would then have been left
alone for 32 s. The kernel's own keep-alive cures this with three socket options, and works while a rank computes or is paused.
It probes after 5 s, which for a machine with 192 connections is about 40 packets a second. A path that dies less than 6 s before
a message needs it still costs that second.

## A second look at speed
Four rows were short of their targets: the halos of 1 MiB, eight streams, one stream, and the allreduce of 1 MiB. The trials below ran on
32 cores of a Zen 3, in three sittings, with the variants taking turns. Runs of one variant differ by up to 40%, so each figure is a
median with its range, and most differences prove nothing. The first sitting's host was busy.

**Profiles.** In a single stream the tags took twice as long as the copies, and with no tags the stream ran at 3.8 GB/s and not 2.0.
In the halos, by contrast, the tag was under 5% of all time, and Sluice's copies cost what Open MPI's do. What stood out there was that Open MPI's
runs hardly varied and Sluice's did. That pointed at scheduling, and not at work.

| Sitting | Trial | Before | After | |
|---|---|---|---|---|
| 1 | OpenSSL's GMAC, one stream, GB/s | 2.00 (1.77 to 2.31) | 2.44 (2.26 to 2.76) | [kept](link-mac.md#openssl-for-long-frames-where-there-is-no-wide-multiplication) |
| 2 | the same | 2.50 (2.17 to 2.89) | 2.35 (2.22 to 2.97) | so the gain is not proven here |
| 2 | the same, halos, ms a step | 8.6 (8.2 to 9.8) | 8.1 (7.6 to 9.3) | |
| 3 | progress thread on its rank's core, halos | 8.3 (7.7 to 9.2) | 7.3 (7.0 to 8.7) | kept; faster in all six pairs of runs |
| 3 | progress thread held back for 30 ms, halos | 8.3 (7.7 to 9.2) | 7.9 (6.7 to 8.6) | only a diagnosis |
| 3 | agents never spin; ranks never leave their cores, halos | 8.6 (7.6 to 11.3) | 8.2; 8.2 | no clear gain |
| 3 | ranks always spin, halos | 8.3 (7.7 to 9.2) | 8.0 (7.2 to 9.3) | no clear gain |
| 1 | reading local messages in pieces, between frames, halos | 9.0 (8.3 to 9.1) | 19.9 (19.4 to 21.3) | a loss that we could not explain |
| 1 | no limit on unsent bytes, halos | 9.0 (8.3 to 9.1) | 9.2 (8.1 to 10.3) | no gain |
| 3 | deferred releases alone, halos | 8.6 (7.7 to 11.1) | 8.6 (7.6 to 11.3) | no gain |
| 2 | deferred releases alone, allreduce, ms | 4.8 (3.9 to 5.3) | 4.8 (4.4 to 5.5) | no gain |
| 2 | with envelopes as datagrams too | 4.8 (3.9 to 5.3) | 4.1 (2.9 to 4.3) | kept; sitting 3 gave 5.4 and 4.1 |
| 2 | with eager slices too | 4.8 (3.9 to 5.3) | 2.6 (2.4 to 2.8) | kept, where a slice fits a datagram |
| 1 | `vmsplice`, eight streams, GB/s | 9.0 (8.9 to 9.1) | 11.4 (11.0 to 11.9) | not kept; sitting 2 gave 10.2 and 11.1 |
| 1 | `vmsplice`, one stream | 2.44 (2.26 to 2.76) | 2.15 (1.78 to 2.22) | sitting 2 gave 2.40 and 3.05 |
| 1 | `vmsplice`, halos | 9.0 (8.3 to 9.1) | 10.0 (9.6 to 10.0) | |

**The progress thread** could run on any core of its machine, so that it need not wait for its own rank's. But with a rank on every
core it then took another rank's core while it held the engine's mutex, and its own rank, in its next `MPI_Isend`, waited for that mutex on
an idle core. It now stays on its rank's core in that layout. The price is that a rank which computes while its neighbours wait no longer borrows their cores.
The trial had also stopped agents from spinning and ranks from leaving their cores, on both sides of the comparison.

**Releases and envelopes.** The guess was that the release of each message, which wakes two agents, was what slowed the streams. Deferring it
changed nothing that showed. It stays because a release on the flow makes a shortcut repeat its datagrams and close, and
a collective's envelopes now travel as datagrams. Sending the release as a datagram too would be simpler, and was not measured.

**Eager slices.** A slice of 32 KiB took a rendezvous in order to spare the agents, although a datagram of that size spares them too. It now stays eager if
its shortcut would carry it. **That helps only where the path takes datagrams of 32 KiB,** such as loopback or InfiniBand's connected mode, and only for slices
of just that size. On Ethernet the allreduce gains only what the envelopes give. We do not know why the rendezvous of six such slices costs 1.5 ms.

**`vmsplice`** lends the send's pages to the socket and so saves one copy. It would probably meet the target for eight streams, but it slowed the halos, which matter more.
It also needs a pipe, raises `SIGPIPE` on a connection that was reset, and leaves the kernel reading a buffer that has been given back. The trial is in 56663bb.

**Not built.** A second thread for the tags is the only way that we see to bring one stream near the peers on this processor. It would need a spare core.

**The result** is in the table below. The allreduce and the broadcast gained a third. The halos gained
5% there, which is less than the trials promised and is within the spread. The streams did not move. Halos of 16 KiB, which none of this should touch, made
6.8 million steps an hour (5.1 to 6.9) against 6.1 (6.0 to 6.9).

The table is from one sitting. A cell is the median, with the worst run in brackets, and "before" is the same code without these changes.
[The performance page](speed-at-the-release.md) has later figures.

| case | unit | Sluice | before | `f397937` | Open MPI | MPICH | speed ratio | target | met |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| light main job with halos of 1 MiB, 32 ranks as 4 nodes | steps/h | 479,851 (453,731) | 456,137 (454,311) | 205,190 (200,672) | 553,420 (547,035) | 430,129 (412,887) | 0.87x | 1x | **no** |
| eight streams of 1 MiB, 16 ranks as 2 nodes | MB/s | 8,686 (8,658) | 8,516 (8,397) | 1,602 (1,553) | 12,821 (11,736) | 12,036 (8,900) | 0.68x | 0.85x | **no** |
| streaming 1 MiB, 2 ranks as 2 nodes | MB/s | 2,137 (2,091) | 2,070 (2,026) | 1,832 (1,718) | 3,666 (2,955) | 2,578 (2,576) | 0.58x | 0.8x | **no** |
| allreduce of 1 MiB, 32 ranks as 4 nodes | ms | 2.16 (2.44) | 3.2 (3.3) | 4.78 (5.11) | 2.7 (2.92) | 6.29 (6.78) | 1.25x | 1x | yes |
| broadcast of 1 MiB, 32 ranks as 4 nodes | ms | 1.14 (1.27) | 1.67 (1.95) | 2.85 (2.99) | 1.99 (2.3) | 1.7 (2.03) | 1.50x | 1x | yes |
| allgather of 1 MiB each, 32 ranks as 4 nodes | ms | 33.8 (36.1) | 32.3 (32.5) | 58 (59.8) | 34.7 (38.3) | 55 (58.1) | 1.02x | 1x | yes |

Each peer ran only its likeliest setting. That flatters Sluice against MPICH, whose best setting took 3.63 ms for the allreduce in another sitting.

## Fine points

- A greeting on the links' port that begins with `sluiceR1` names ranks instead of machines.
- A sender introduces itself to its agent just before its first envelope leaves. The receiver's dial can reach a busy agent ahead of that, so an agent reads the
  waiting introductions before it refuses a dial.
- When a connection is made in the middle of a message, the receiver sends a *recall*. The sender breaks off the chunks that it still owes on that channel.
- A release wakes two agents, so it waits for 100 ms, or until 64 have gathered or a connection closes.
- No message waits for a trial, but a strict recovery waits for its data as for any other.
