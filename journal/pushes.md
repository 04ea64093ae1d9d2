# Pushes: halos without round trips

## The problem
Real 3D halos have 48 to 256 KiB, and between machines those ran at half the peers' speed. Up to 64 KiB they passed through both agents.
Above that the envelope did, and a clear-to-send, the data and "fetched" followed on the connection. Each of those could wake a watcher and a progress thread.
[docs/large-messages.md](../docs/large-messages.md#pushes) describes what was built.

## The roofline
Eight processes on eight cores of a busy Zen 5 exchange six faces each, all over loopback. The figures are µs for an exchange, from three runs.

| | 48 KiB | 128 KiB |
|---|---|---|
| bare sockets, one for each pair | 128 to 131 | 279 to 335 |
| one for each direction | 108 to 113 | 296 to 304 |
| also with epoll, quick acknowledgements and a copy, as we have | 132 to 133 | 326 to 331 |
| `sendfile` from that copy, to save the kernel's | 136 to 141 | 376 to 386 |
| Open MPI 4.1.4 | 129 | 280 to 306 |

So the peers are at the floor of TCP, and none of our habits matters much. But we also make and check a tag over every byte. At 24 GB/s that adds 25 and 66 µs,
and on a Zen 3 about three times as much. **An exchange that is bound by its cores can therefore reach about 0.8 times the peers' speed, and no more.**
Our guess that one connection for both directions would save acknowledgements, and so time, was wrong.

## Options
Only the last was built.

| Option | |
|---|---|
| Announce posted receives to the sender | In an exchange both sides post and send at the same moment, so the news comes too late. It costs a write for each receive, and cannot serve wildcards. |
| Move the whole channel onto the connection | Order comes free. But every packet would need a copy against a reset, and small messages would lose their batching. |
| Push the data, and always send the envelope as a packet too | It is simpler, but each message still costs a second send and a wake-up. |
| Store pushed data in the pool | Large messages would begin to cause overflows. |
| Leave unmatched data in the socket | It saves a copy, but blocks whatever is behind it, and the kernel gives up a connection whose window stays shut. |
| **Push a rendezvous message, and announce it only if something follows** | The sender keeps the message anyway, so any push may be dropped, and recovery needs nothing new. |

## What each step gained
The survey's exchange of six faces, with 8 ranks as 4 nodes on the same cores. µs, the mean of two runs in turn.

| | bd9037a | pushes (30da8d90) | and a watcher that stays off (105fd98b) | the better of MPICH 4 and Open MPI 4 |
|---|---|---|---|---|
| 48 KiB | 268 | 271 | 176 | 107 |
| 128 KiB | 618 | 515 | 422 | 246 |
| 128 KiB, with `MPI_Testall` | 976 | 536 | 449 | 258 |
| 128 KiB, `MPI_Sendrecv_replace` | 971 | 636 | 450 | 283 |
| 128 KiB, `MPI_Bsend` | 915 | 554 | 443 | 298 |
| 1 MiB | 3,392 | 3,447 | 2,964 | 2,791 |

Pushes alone gained little, because data that arrived between two calls woke two threads. Later trials had 8 ranks as 8 nodes:

| Trial | Result |
|---|---|
| no copy, so that each send waits for "fetched" | 219 to 275 µs at 48 KiB, and no clear change at 128. The copy stays. |
| not reading the sockets as a call ends (88e34617) | No change beyond the noise. It stays, since it spares each call a system call. |
| frames of 128 KiB; of 1 MiB, pushed whole | At 1 MiB, 3,606 µs became 3,834 and 4,620. |
| no packets in a steady exchange; a watcher that looks less often (22f790cc) | As switches, each alone took the median step at 48 KiB from 157 to about 148 µs. What was then built gave 146 against 148, which is within the noise. |
| no tags | 157 to 127 µs, against Open MPI's 118. So the tags are three quarters of what is left. |

A ping-pong of 128 KiB fell from 121 to 48 µs (MPICH 25), and one of 65 KiB from 86 to 35.
**A stream of 64 KiB messages between two ranks with spare cores lost a fifth,** from 3.3 to 2.6 GB/s, because the agents' cores no longer help. At 65 KiB it rose from 1.7 to 2.8.
Devito's three modes went from 0.72, 0.67 and 0.23 times MPICH 5 to 0.91, 0.77 and 0.55, and in a second run to 0.98, 0.80 and 0.80.
On 48 machines with round trips of 3 ms, the collector's halos of 128 KiB took 6.3 ms in place of 15.7, in one run each.

## The main job
The light job with 32 ranks as 4 nodes, with lanes, on 32 cores of a Zen 3. µs a step. The host kept the cores waiting for 398, 46 and 10 s in the
three turns, so only the last says much. The peers are MPICH 4 and 5 and Open MPI 4 and 5, and at 1 MiB only the last two.

| halo | Sluice | without pushes | without tags on connections | the best peer | speed against it |
|---|---|---|---|---|---|
| 48 KiB | 3,093; 1,350; **639** | 2,982; 1,941; 740 | 2,606; 2,772; 574 | 12,682; 833; 790 | 4.10; 0.62; **1.24** |
| 128 KiB | 4,108; 2,769; **1,070** | 3,968; 2,964; 1,322 | 3,161; 2,018; 1,269 | 1,819; 1,438; 1,007 | 0.44; 0.52; **0.94** |
| 1 MiB | 10,307; 8,908; **8,215** | 9,736; 9,324; 8,110 | 9,562; 9,167; 8,158 | 8,816; 7,245; 7,287 | 0.86; 0.81; **0.89** |

The aim was 1.1 for each. At 1 MiB neither pushes nor tags matter. Three quarters of that job's halos stay within a machine, so look there next.
Pushing from 12 KiB on, in place of 32, gained nothing for halos of 16 KiB: 634 µs against 452 in the last turn.

## What went wrong
The timer that announces a lost push was missing from the path's deadline. The unit test passed, because its harness pumps without being woken, and so did
30,000 seeds. Two seeds hung once other changes had altered the draws. The test now checks the deadline.

Two tests had assumed that a send of 200 kB waits for its receive, or that none of its bytes come early. Both were [changed](changed-tests.md).
