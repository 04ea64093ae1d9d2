# Asking held senders ahead

**Problem.** After an overflow, only the orders that [the grants follow](fetching-ahead.md) were quick. Any other cost a round trip for each message, and a receive from any source
cost a query to every held sender for each new tag. Three cases showed it: [numbered results](bugs/numbered-results-ask-every-sender.md),
[polled tags](bugs/polling-thousands-of-tags-crawls.md), and [one message from each sender](bugs/one-round-trip-for-each-sender.md). They share a cause: a query asked
about one pattern, and its answer was soon thrown away.

**The limit.** A foreseeable order needs one round trip for each window of data, and one to three small packets beside each message. An order that nobody can foresee is different.
If r messages remain and c of them fit in the collector, the next one is there with a chance of c / r. So N messages cost N - c - c ln(N / c) round trips, whatever the protocol.
That is 15% of them if half fit, and 40% if a quarter do.

## Options

| | |
|---|---|
| Ask first the sender whose oldest message has the tag | Not built. It serves only tags that are taken in the order of sending, and still costs a round trip each. |
| After a few misses with one tag, query the next 256 senders | Not built. It serves one tag and a walk by rank, but no stride, no changing tag, and not two senders with thousands of tags. |
| Grant envelopes, and let the prefetcher bring the data | Not built. An envelope takes a slot for good, so the pool's headroom is gone after 8,000 of them, wanted or not. |
| Let grants bring messages out of order | Not built. A wrong guess would take the room for good, and a receive for any tag could no longer trust the pool. |
| Sort the held messages by sender or by tag, and fetch the next in that order | Not built. It knows no stride. |
| Keep the previews in the pool's free slots | Not built. There are none when they are needed most. |
| **Listings, previews and one cache of offers** | Kept. [The manual](../docs/protocol.md#asking-ahead) describes it. |

The forecast knows no particular order. It replays the steps by which the source, the communicator and the tag have changed, and the listings tell it where a loop ends.
None of it decides a match: that is still made from an offer, by the old rule. The cache has replaced the one late offer with its data and the one spare offer, which were both kept by lot.
Listings have replaced the unused tags of `kNoMatch`. The grants' two habits stay, since a grant needs no take and wakes its sender less often.

## Round trips and queries

`AnyOrder.*` runs real endpoints in lock step. Each run has 2,048 messages, from 2, 32 or 256 senders, of 8 bytes or 2 KiB, copied or not. In some the pool is full of other messages.
The cache holds half of the larger messages. Each cell has the mean and the worst.

| Orders | Runs | Round trips, 960cbcf4 | now | Queries, 960cbcf4 | now |
|---|---|---|---|---|---|
| loops: up, down or strided; named or any source | 168 | 2,036; 4,096 | 21; 160 | 60,468; 524,054 | 580; 2,558 |
| probes, matched probes, communicators, any tag | 140 | 2,422; 4,165 | 26; 177 | 23,390; 575,418 | 860; 2,297 |
| all receives posted at once, shuffled | 42 | 363; 2,049 | 17; 262 | 27,035; 506,726 | 307; 1,767 |
| random | 168 | 2,656; 4,165 | 149; 612 | 43,083; 517,732 | 647; 1,999 |

One of these runs got worse, from 19 round trips to 69: two senders, four communicators, any source, and a probe in vain for a new tag before each receive.

## What the first version got wrong

Each row is one of those runs, before and after the change that was aimed at it. Other changes came with some of them.

| Wrong guess | Round trips | Now |
|---|---|---|
| Only a query shows that the grants have failed. But a full pool grants one message for each that is received, so every receive waits without a query. | 1,266, then under 110 | A receive that waits while the grants have almost no room counts too. |
| A grant may override a query, as before. A trickle of grants then voided every wish. | 1,019, then under 110 | The search has a turn after each grant. |
| A grant to a sender whose previews are here does no harm. It sent them again, and kept those of uncopied sends from being used. | 371, then under 110 | That sender is passed over, for 25 ms at most, [while the program receives](bugs/passed-over-sender-waits-25-ms-for-each-grant.md). Data sent twice fell from 60,624 messages to 12,841 in all runs together. |
| A probe counts when it succeeds. Its own offer was then in the way of the wishes. | 566, then under 110 | It counts when it has to wait, or else with its receive. |
| Receives from any source need wishes only if one sender has the tag. | 1,024, then under 110 | Each is wished for once, from any sender that has listed it. |

Only real processes showed one more. A sender that had to wait its turn to be asked for data began a round over all senders, which never ended early while a probe was pending.
With 512 ranks, half of such steps took 1.0 to 2.3 s in place of 0.15. Those senders now wait in a list.

## Takes that cross a request

A take used to wait until its channel had no grant or query. With previews, that would cost the round trip that they save. So a take may now cross either, and the receiver drops the second copy.
But a program may free a send's buffer as soon as it hears of the receive. So a take crosses only if the sender has a copy, or if the reply cannot read that message's data.

**Checks.** `previews.pml` has 4.1 million states for three sends and two receives, and finds each of four rules when it is switched off.
The simulator draws tiny limits for the index and the cache, and catches three new planted bugs. The final code passed 100,000 seeds. Earlier versions passed 230,000, with 5,000 more for windows and 2,500 under ASan.

## Times

`bench/receive_orders` with 4,096 ranks as 64 nodes of an idle host of 32 cores, and the default pool. The builds took turns, and each cell has three runs, in ms.
The new build had other changes of the same day too, and lacked the mends of the tester's finds.

| Eight results of 8 KiB from each rank, four times the pool | 960cbcf4 | now |
|---|---|---|
| `any-source` | 159, 171, 145 | 132, 130, 131 |
| `by-sender` | 128, 141, 141 | 132, 168, 131 |
| `round` | 157, 165, 173 | 204, 198, 222 |
| `round+tags` | 164, 167, 166 | 177, 206, 162 |
| `round+tags+any-source` | 181, 206, 178 | 223, 202, 197 |
| `any-source+vain-probes` | | 179, 217, 176 |
| `round+senders-strided` | 1,555, 1,332, 1,114 | 354, 310, 329 |
| `round+tags+results-down` | 5,124, 3,655, 3,163 | 363, 375, 354 |
| that with `any-source` | | 307, 313, 343 |
| that with `probe`, and with `mprobe` | | 404, 475, 367; 396, 460, 340 |
| `round+communicators+results-down+any-tag` | | 345, 322, 311 |
| `tags+senders-strided+results-down` | | 239, 227, 254 |
| `round+numbered+any-source` | | 319, 335, 318 |
| that backwards, and with `probe` | | 364, 316, 278; 353, 331, 293 |
| `shuffled+numbered+irecv`, and with `any-source` | | 471, 491, 467; 445, 563, 481 |
| **`shuffled+tags`** | 4,727, 5,538, 4,357 | **4,810, 4,806, 4,888** |
| **`shuffled+numbered+any-source`** | | **3,896, 4,551, 4,022** |

| One result from each rank, behind a pool that is full of others | 960cbcf4 | now |
|---|---|---|
| `any-source` | | 53, 74, 69 |
| `by-sender` | 1,038, 999, 1,008 | 92, 100, 95 |
| `senders-strided` | 864, 1,183, 911 | 98, 140, 112 |
| `probe` | 923, 1,162, 1,044 | 69, 74, 73 |
| `mprobe`, and `numbered+any-source` | | 79, 78, 77; 78, 79, 104 |
| **`senders-random`** | 928, 1,094, 1,005 | **407, 408, 434** |

The aim was three times the friendly order. By medians, the loops take 1.4 to 3.1 times as long as `any-source`, and at most twice as long as `round`. Shuffled receives that are posted at once
take 3.6 to 3.7 times as long as `any-source`. **Blocking receives in a random order miss the aim by far,** as the limit above says that they must.

With 40 results of 4,000 bytes in place of 4, behind a full pool, `round` took 9.9 times as long, `round+tags+results-down` 10.7 times and `round+numbered+any-source` 8.6 times.

**What it costs.** The main job's median step was 19.4, 19.3 and 19.0 ms with 512 ranks, and is 19.2, 20.3 and 19.6. With 32 ranks it was 0.74, 0.76 and 0.74, and is 0.75, 0.78 and 0.76.
The intake after an overflow was 4,303, 3,829 and 4,164 MB/s, and is 3,953, 4,035 and 3,934. `round` is a quarter slower, and I have not found out why; with 512 ranks it makes no guess.
Within one machine a round trip takes about 2 µs, which is less than the bookkeeping that spares it. On a busy host, a tester timed 50,000 short messages in random order at 0.41 to 0.72 s against 0.13 to 0.25,
and a request and its reply beside a full pool at 17 to 23 µs against 6 to 8.

## On 500 machines

4,000 ranks ran on machines of one core, but for the collector's eight, with round trips of 2 ms or more. The build was the first that landed, 813c03ff. Each cell has two turns, in ms.

| Four results of 8 KiB from each rank | |
|---|---|
| `any-source`; `by-sender`; `round` | 392, 244; 437, 252; 312, 294 |
| `round+tags`, and with `any-source` | 311, 268; 334, 303 |
| `round+tags+results-down`, and with `any-source`, `probe` and `mprobe` | 607, 570; 679, 665; 691, 637; 556, 663 |
| `round+senders-strided`; `tags+senders-strided+results-down` | 566, 540; 453, 545 |
| `round+numbered+any-source`, backwards, and with `probe` | 408, 417; 417, 457; 447, 476 |
| `shuffled+numbered+irecv`, and with `any-source` | 336, 362; 305, 284 |
| **`round+communicators+results-down+any-tag`** | **8,796, 8,502** |

| One result from each rank, behind a pool that is full of others | |
|---|---|
| `any-source`; `by-sender`; `senders-down`; `senders-strided` | 348, 235; 381, 237; 288, 262; 519, 544 |
| `probe`; `mprobe`; `numbered+any-source` | 273, 281; 254, 300; 320, 358 |
| **`senders-random`** | **6,158, 7,879** |

So a receive for each sender fell from 15 to 18 s to under 0.6. In the random order about a quarter of the results fit, which leaves some 1,500 round trips.
[The other slow row](bugs/grants-one-by-one-beside-a-free-pool.md) has a likely cause, which is mended. It has not run on those machines again.

## Left

- **A random order of more data than fits** costs a round trip for each message that is not there. That is the limit above.
- **The index is bounded too.** With the default pool and 4,096 ranks it has 128 tags for each sender, around the last one asked for. Beyond that, receives from any source whose tags jump about query every sender again.
- **A long or synchronous message** is previewed without its data, so behind a full pool its receive costs one round trip. It cost two.
- **A collective's messages** get no listings or previews.
