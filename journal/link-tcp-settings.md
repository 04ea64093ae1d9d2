# TCP's settings on a link

**Congestion control.** On 32 machines the default was BBR, and the main job's p99 step was 237 ms; with
Reno it was 57. Credit already bounds what is in flight, so links ask for Reno.

**Problem.** On 128 machines about one recovery in twenty took 100 to 826 ms. In half of them the tree's
waves were on time, and one link's data was late. That looked like a retransmission timeout: 200 ms at
least, and doubling.

| least timeout, 70 recoveries each | p50 | the three longest, ms | TCP timeouts, all machines | segments resent |
|---|---|---|---|---|
| 200 ms, the default | 32 | 72, 240, 343 | 205 | 1,542 |
| 20 ms | 32 | 58, 67, 83 | 14 | 2,197 |

**Choice: 20 ms** (`TCP_RTO_MIN_US`; kernels before 6.15 ignore it). Timeouts became rarer, probably
since the probe for a lost tail goes out sooner too.

**It is no cure.** Afterwards 5 of 163 recoveries in the incasts still took over 100 ms, up to 504, and one
in a storm took 1,038. Those that we looked at were each a single link's stall. These machines' traffic
passes through tunnels that are TCP themselves, with a 200 ms timeout, and the tunnels from one blamed
relay to the collector had resent segments. That is the likely cause, and it is not proved.
