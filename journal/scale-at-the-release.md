# Scale at the first release

This was the page on scale at `bd9037a`. [The present page](../docs/scale.md) keeps what still holds. The failure detector changed
after these runs, and a cut now takes 20 s to end a job.

**On 1,000 real machines a recovery takes 62 ms at the median, and 15 of 224 took over 100 ms. The aim is that none does, so
it is missed.** The longest took 140 ms. The earlier recovery, which waited for every machine, took 92 ms on the same machines,
and 30 of 74 were over. No job gave a wrong answer.

**The main job on 512 machines is no faster than it was at `f397937`.** It is limited by one collector's machine, which spends
about two thirds of its core on this network's tunnels.

The machines were virtual, with one core each unless a section says otherwise. Their speeds differ by up to 2x, they stall at
random, and their traffic passes through tunnels that use the same core. Sluice has not been measured on a large cluster of physical
machines. For jobs larger than these there is only a model: see [what breaks first at 100,000 processes](a-hundred-thousand.md).

[One script](../bench/scale/README.md) runs these cases and checks every answer. The [raw results](../bench/results/README.md) list
every recovery, and [the journal](second-thousand.md) tells what else was tried.

## Recovery on 1,000 machines

These figures are of commit `269f95e`, with 4,096 ranks and the 64 MiB pool. In an *incast*, all ranks send to one collector whose pool is
nearly full, and then compute. In a *storm*, eight such collectors overflow 15 ms apart. The two designs took turns.

A recovery's time runs from the first rejection until every running machine has resumed. It leaves out a machine whose own timer proves
that it was frozen. The *strict* time leaves out nobody, so it is the one to compare with the earlier design.

| | recoveries | median, ms | p99 | longest | over 100 ms | resent |
|---|---|---|---|---|---|---|
| **incast** | 224 | **62** | 137 | 140 | **15** (7%) | 0.2% |
| its strict time | | 66 | 147 | 156 | 54 (24%) | |
| incast at `f397937` | 74 | 92 | 245 | 245 | 30 (41%) | 0.4% |
| **storm** | 65 | **59** | 96 | 96 | **0** | 0.7% |
| its strict time | | 67 | 155 | 155 | 3 (5%) | |
| storm at `f397937` | 12 | 96 | 176 | 176 | 6 (50%) | 1.2% |
| for comparison, two idle tree waves on bare sockets | 600 | 23 to 39, by radix | | 126 | 1 | |

![The distribution of recovery times on 1,000 machines, and their median from 256 machines up](scale-at-the-release.png)

A recovery of the incast [fenced](../docs/protocol.md#the-fence) 5.5 machines and 2.8 links on average, of the 20 that it may.
Its median divides into 11 ms until a root had heard of the overflow, 29 ms until a root decided to resume, and 20 ms until the last
machine had resumed.

**Why some take longer.** In 14 of the 15, a root decided to resume within 55 ms of the rejection, and then one machine took 55 to 100 ms more to
resume. Most often that machine had been silent from the start, and had been fenced, but its timer showed no freeze. We cannot tell whether its network
had stalled or it froze in a way that the timer missed. The other one waited for the collector's own machine, which froze for 92 ms.

| Other aims | Figure | |
|---|---|---|
| The median is under 60 ms. | 62 ms in the incast, and 59 in the storm | **missed** in the incast |
| A machine that is paused for 9 s across an overflow holds the others for under 100 ms. | 64 and 76 ms, in two tries. On 256 machines one try of two took 104 ms. | met |
| The reported time is never too low. | A [stopwatch in the program](../bench/stopwatch/README.md) never proved a longer stop, in 15 rounds. Three of those recoveries, which are not in the table above, were reported as over 100 ms. | met |
| Five starts of five succeed, with no paths opened beforehand. | From the last launch to `MPI_Init` returning took 2.0 to 2.7 s. This network was [in a better state](cold-start.md#on-the-real-network) than the one on which starts had failed. | met |
| After a kill, every survivor has its error within 30 s. | The last ended after 11.9 s. | met |
| The same after a machine is cut off. | All 1,000 ended, the last 15.7 s after the order to cut. | met |
| An agent needs under 64 MiB. | 29 MiB, and up to 7 MiB of socket buffers at machine 0 | met |

## What the machines' load does

| The incast | machines | recoveries | median, ms | longest | over 100 ms | commit |
|---|---|---|---|---|---|---|
| two cores, both computing | 64 | 139 | 36 | 87 | 0 | `b76e5af` |
| two cores, one left free | 64 | 75 | 38 | 60 | 0 | `b76e5af` |
| one core with 32 ranks | 128 | 14 | 108 | 188 | 8 | `c007d4c` |

A spare core did not shorten the usual recovery. The longest was shorter with it, but in half as many tries. Many ranks on one core do
lengthen a recovery, by delaying the report of the overflow.

## The main job

### 4,096 ranks on 512 machines

| A step, in three turns, ms | `269f95e` | `f397937` | speed against `f397937` | aim |
|---|---|---|---|---|
| the busiest collector on machine 0 | 692, 723, 768 | 618, 690, 698 | 0.89 to 0.95 | 1.25, **missed** |
| on the last machine | 708, 732, 800 | 704, 712, 727 | 0.91 to 0.99 | |
| the same with 8 MiB of loans, as Sluice has since | 598, 645, 711 | | 1.02 to 1.18 | **missed** |
| collectors that are late in every step | 889, 896, 1,053 | 910, 865, 939 | 0.89 to 1.02 | |

The third row was the best of four trials, so some of its gain may be luck.

**Where a step's time goes.** With the collector on the last machine, it spends 2 ms computing, 17 ms on its halo, 696 ms receiving 87 MB of results,
and 30 ms in the global sum. A profile of a collector on machine 0 divides its core as follows: the tunnels 64%, Sluice's agent 12%,
the ranks 6%, and 14% idle.

**What the network allows.** Bare sockets brought 241 MB/s to that last machine through relays, and 167 MB/s directly, without reading
the data. Sluice took in 125 MB/s, or 148 with the larger loans. At 241 MB/s a step would take about 410 ms.

### A rank on each of 8 cores, on 16 machines

| Five turns | a step's median, ms | range | speed against MPICH | aim |
|---|---|---|---|---|
| Sluice at `b76e5af` | 20.5 | 19.8 to 22.5 | 1.17 | 1.75, **missed** |
| Sluice at `f397937` | 19.4 | 18.9 to 21.2 | 1.23 | |
| MPICH 4.0.2 | 23.9 | 23.2 to 25.6 | | |

A round trip took 3 ms or more here, and three quarters of a step is again the collector's intake. The gains that
[one host shows](speed-at-the-release.md) over `f397937` do not appear on this network. In [an earlier sitting](rank-on-every-core.md#on-real-machines-the-spinning-lost),
on busier hosts, both versions of Sluice ran at only two thirds of MPICH's speed, and we have not found out why.

## Older figures

These have not been measured again since the data path changed.

| Aim | Figure | | machines, commit |
|---|---|---|---|
| Rare, constant and no overflow give the same answer. | one digest | met | 512, `a3ffbaa` |
| An overflow in every step runs at 0.9 times the speed of a pool too large to overflow. | 0.83. What did not fit can cross the network only once the collector is back. | **missed** | 512, `a3ffbaa` |
| Receiving in rank order takes at most twice as long as in order of arrival. | 1.30 times | met | 512, `a3ffbaa` |
| The main job runs at 1.5 times MPICH's speed, with one rank on each one-core machine. | 1.40 | **missed** | 64, `32db9f4` |

4,096 ranks as 512 local nodes on one host are part of `make test`, and as 1,000 they are `make test-1000-nodes`.
