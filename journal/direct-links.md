# Direct links must follow the traffic

**Problem.** The first 24 peers with traffic both ways got direct links and kept them for good. A program that begins with an
alltoall spent them on arbitrary peers, and its halos then went through relays: on 125 local nodes a step took 11 ms and not 5.3.
The links were not really bounded either. Each destination chose for itself and its sources obeyed, so a machine that many
others had chosen had a link to each of them.

| Option | |
|---|---|
| Evict the pair that was least recently used | An alltoall would pass every peer through the places, with a handshake and a pause of the flow for each. |
| Keep a decaying rate for each pair | No period of decay suits both a step of 1 ms and one of a minute. If it decays by bytes instead, an alltoall with large blocks looks like a series of heavy pairs. |
| Close a direct link when it has been idle for some time | The same trouble with long steps, and the places stay taken while the first peers still exchange a little. |
| **Compare a pair with the holders over the same interval** | It needs no period. A holder is displaced only if it was quiet during three of the newcomer's rounds. |

The last is the LRU-K rule from page caches, used for admission. In a repeated alltoall every holder gets a turn between any two of a newcomer's,
so nothing moves. Rounds within 20 ms of each other count as one, or a single large block would win a place.

A direct link now needs both ends to count the pair as heavy, which is what bounds the links. A place changes hands at most once a
second, which bounds those that are waiting to close.

**What it misses.** Rounds measure how often a pair talks and not how much. If every step has both a halo exchange and an alltoall
that completes a round with every peer, the halo neighbours do not displace the first 24.

**Closing a link** only closes its connection. Forgetting the link altogether would need a handshake of its own, since a record could
be on its way, and what is kept is about 2 KiB. One trap was the drain, which acknowledges every link that has carried data since the last
recovery, and would have dialled all the closed ones. So the marker with which a flow leaves a link is acknowledged at once.

## Measured afterwards
`micro halo` and `micro halo-after-alltoall` exchange 4 KiB with six neighbours. As 125 local nodes on 32 cores of a Zen 3, three alternating runs
took 1.98, 1.93 and 1.88 ms a step without the alltoall, and 1.94, 1.84 and 1.89 ms after it. So the alltoall no longer costs the halos anything. This is not
the program that gave 5.3 and 11 ms, and it was not run on the old code, so only the ratio compares.
