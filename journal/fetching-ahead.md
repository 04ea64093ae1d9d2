# Grants that follow a collector round its senders

**Problem.** Programs receive in a fixed order to get the same bits. With a full pool, `for result: for sender: MPI_Recv` took 17 times as long as
`for sender: for result`, and so did a wildcard with a tag for each result. A grant was always at least 64 KiB, so it fetched seven results that were wanted
later for the one that was wanted now. The pool stayed full, and nearly every receive fell back on a query, one round trip at a time.

**Roofline.** Only so much fits in the pool, so going round needs up to one grant for each message, where sender by sender needs one for seven. If enough grants
are under way to hide the round trip, the cost is two more small packets for each message, and one more wake-up of its sender.

**Options.**

| | |
|---|---|
| Query ahead, and keep the offers' data in the pool | Not built. It would also serve tags that are taken in another order than they were sent. But it costs four packets and two wake-ups a message, and each grant on the channel would make the kept data useless. |
| Always grant one message | Not built. It would charge the common orders for the rare ones. |
| Plain turns, with grants that end at a change of tag | Not built. A busy sender needs several turns for one tag, and meanwhile the others run tags ahead and fill the pool. |
| **Limit each grant by what the program has been taking** | Kept. |

A grant now carries a number of messages or a tag, and a sender's reports name the tag of its oldest message. Either limit only ends a grant early, which a
sender could always do, so the argument for order and the spin model are unchanged.

**What it needed.**

- The limit is in messages, not slots. With mixed sizes, room for the largest result holds three ordinary ones.
- A sender that already has messages in the pool is passed over. But the pool may hold some for a later phase, so those from before the overflow count only once
  the program has taken the oldest of them.
- Habits are forgotten at an overflow, since the halo's receives look like a round of one message each. So the pool's headroom is no longer granted while the
  collector is still away. It is the window with which the first round starts.

**Measured** with `bench/receive_orders`: 8 results of 8 KiB from each rank, four times the pool, on 8 cores of a busy Zen 5. Each cell has three turns, in ms.

| | sender by sender | round | round, with tags | any source, tag by tag |
|---|---|---|---|---|
| 512 ranks as 64 nodes, pool 8 MiB, before | 41, 38, 46 | 706, 739, 862 | 653, 600, 877 | 838, 659, 830 |
| with the limit on messages alone | 48, 55, 60 | 57, 69, 84 | 73, 74, 90 | 1,053, 808, 1,067 |
| 4,096 as 64, pool 64 MiB, with both limits | 200, 188, 177 | 283, 268, 326 | 309, 268, 332 | 311, 308, 296 |
| the same with `--uneven` | 228, 199, 215 | 334, 299, 336 | 301, 337, 315 | 406, 365, 392 |

The second row seemed to cost the first column a third. In alternating runs of 14 turns each, its median was 44 ms before and after. With `--uneven` it was 50 and 53.

In virtual time, on 512 slow machines (`time_incast --machines 512 --burst 8 --prefill 0 --late-ms 1500 --steps 1 --order ...`), in seconds:

| | sender by sender | round | tag by tag |
|---|---|---|---|
| before | 1.44 | 68.7 | 66.4 |
| after | 1.33 | 1.34 | 1.42 |

**Probes for an absent tag** walked the pool, because the one bookmark belonged to whichever pattern came last. The index of [matching-by-tag](matching-by-tag.md)
would have cost a heap node for every message as soon as a program probed once. So there are now eight bookmarks, and 256 counters of messages by a hash of their
tag. With 4,096 ranks, a probe before each receive gives 217, 190 and 226 ms, against 172, 195 and 195 without.

**Left.** Tags that are taken against the order of sending still cost a round trip each, and so do senders that are named in a shuffled order. More than eight
absent patterns in turn still walk a pool that holds hundreds of different tags.
