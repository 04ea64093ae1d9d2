# A sum that crosses as seldom as it pays to

## The problem

A sum of 8 bytes on 4 nodes ran at 0.5 to 0.9 of the best peer's speed, and a prototype at twice that speed. On 288 real machines ours took 76 ms, where one bare wave down and up took 23.

- Among few machines each site's first rank made all of its writes, one after another, between a local gather and a local spread by messages.
- Among many, the tree had a radix of 4, and ignored the agents' grid. It crossed 8 or 9 times, and with the relays made 11 to 16 hops.

**The roofline** is one write and one read of a socket on each core, all at once, between two exchanges of cache lines. On a real network it is one way across.

## Carriers

Each rank posts its value on its [bulletin](bulletins.md), and all combine the site's partial results. Then each swaps those with another site, posts what it got, and all combine again.
Sites join in rounds of up to 32. The [order of combining](collective-order.md) is unchanged, since any range of ranks has its partial results.

| Decision | Why |
|---|---|
| The ranks agree to use carriers, in the team's eighth blocking sum | Machines differ in whether ranks spin and whether a hall is free, and a receive must name its sender. Only a sum without a mismatch counts, since that is so on all ranks or none. It also keeps halls for the communicators that use them. |
| Nonblocking and persistent sums keep the tree | A hall serves one operation at a time, and would undo their pipelining. |
| Every swap goes both ways, between ranks at the same place | Only such pairs get a direct link, and a reply carries TCP's acknowledgement. Where parts differ in size, some messages are needless. |
| A site has at most 32 carriers | Every carrier reads every note. With 128 ranks, each first gathers three followers by messages. |
| The rounds follow the round trip | A round costs 5 µs for each write of a rank, and half a round trip. The team takes the cheapest number of rounds with at most 16 partners for a rank, or the tree if that is cheaper. A fixed rule would be wrong for loopback or for a real network: 16 machines of one rank want four rounds on the first and two on the second. |
| Up to 4 KiB, and less where a note could overflow | Ranks whose lengths lie on both sides of that limit now wait for ever, where they got an error. The manual allows that. An independent tester met it with 1 double against 600. |

## The square tree

Where ranks do not spin, waking more of them would cost more than their writes save. There, and for the sums that carriers do not take, over 16 sites form rows as the agents' grid does.
The rows' first ranks are peers. That is three crossings with no relay up to 1,024 machines, for half as many messages again.

## Crossings, counted

They come from the ranks' own plans, and unit tests count some of them on real endpoints. In brackets are the writes of the busiest rank. **None of these ran on so many real machines.**

| Machines | 64 | 288 | 512 | 1,024 |
|---|---|---|---|---|
| the old tree; its hops with relays | 5; 7 (9) | 8; 13 (13) | 9; 16 (13) | 9; 11 (15) |
| the square tree, which has no relay | 3 (14) | 3 (32) | 3 (44) | 3 (62) |
| carriers, 1 rank each, round trip of 60 µs | 3 (9) | 4 (14) | 4 (17) | 5 (15) |
| the same at 2 ms | 2 (14) | the tree | the tree | the tree |
| 8 ranks each, at either | 2 (2) | 2 (6) | 2 (6) | 2 (8) |
| 128 ranks each, at either | 2 (2) | 2 (2) | 2 (2) | 2 (2) |
| messages in all: the square tree; carriers with 8 ranks | 168; 896 | 814; 9,216 | 1,484; 22,256 | 2,976; 63,488 |

With 8 ranks, all partners lie along the grid on 64 and 1,024 machines. On 512 a machine has up to 43 that do not, which is more than its lanes or its 24 direct links. Those pairs need connections of their own, or take a relay.
Carriers send up to twenty times the tree's messages, so more sums meet a lost packet. The choice of rounds ignores that.

## A sparse alltoall

It has to [hear from all](sparse-exchanges.md), by a sum that we call its census. Blocks with data must go whatever that finds, so they now leave first, under a second tag. The empty ones follow only if the ends disagree.
A small team does this in place of [parcels](collectives-between-machines.md) once it has carriers, and goes back for 128 operations if the census shows a rank with many blocks.

## Not built

- **Sites of scattered ranks.** With ranks dealt round the machines, each is a site. One crossing would have to carry every rank's value, since no two neighbours in the order share a machine.
- **Polling bulletins for the whole of a spin.** After 20 µs a waiting carrier asks for a packet, which the late rank must send.
