# An independent check of the timestep's new mechanisms

A tester who wrote none of them tried each as a user, mostly on its author's build, just before or after it was merged. All ran on one host, at a load of 60 to over 1,000, so only coarse timings mean anything.
**No job gave a wrong answer. One legal program hung, and that is fixed.**

## The client

A seed draws each round, so every rank can work out what it must get, and checks the length, order and bytes of each message as it comes. It noticed a dropped, a repeated, a shortened and an altered message that were planted.
It passed on `1a9e84fc` first. It is not in the repository.

| Drawn | From |
|---|---|
| rounds | a gather; a gather whose sends are cancelled before any receive; halos; short sums; sparse `MPI_Alltoallv`; a window |
| sizes | 0 to 9 MB, with clusters at 64 KiB, 1 MiB and 8 MiB |
| sends | blocking, synchronous, nonblocking and persistent, with datatypes and cancels; buffers are overwritten at once. The last two fifths of the jobs also had buffered sends, freed requests and `MPI_Sendrecv_replace` |
| receives | wildcards, by rank in either direction, probes, many matched probes, windows of receives, truncation, late collectors |
| communicators | duplicated, split, permuted and reordered, and freed between rounds; one or three threads |
| jobs | 2 to 70 ranks on 1 to 36 nodes; pools of 16 KiB to 64 MiB; send limits of 16 KiB to 16 MiB; each kind of recovery and routing; lanes on and off |
| faults | any process stopped for up to 1.2 s; ports cut or reset; 1 to 10% loss |

The first 510 jobs, of a few seconds each, checked 5.1 million messages and 360 GiB, through 119,000 cancels, 3,000 faults and 3,900 recoveries.
After the last merge, 12 more ran with both the agent and the library under ASan, and 9 tried a late change to the census. All were right.

## What was tried

| Mechanism | That it was reached | Result |
|---|---|---|
| [Carriers](carriers.md), and the census of a sparse alltoall | a debugger counted the carriers' calls, and saw a wide plan under a faked round trip. The census was not counted | The bits of 12 ranks on 2, 3, 5, 7 and 12 nodes equal those of `1a9e84fc` on one. Ordered operations, gaps, 300 communicators, and persistent collectives that ranks start at different points are right |
| [A collector's long messages](long-results.md) | `bulk_bytes.agent` became most of the gathers' bytes, and `bytes_resent` showed dropped data without a recovery | One hang, below. An unmatched send can still be cancelled, and a synchronous one still waits |
| [The agent's readers](reader-threads.md) | their threads used processor time, under `--readers always` | Right, and clean under TSan and ASan. `auto` was not shown to start them, on so busy a host |
| [Nudges](nudges.md) of lanes, and of links, which are not in the product | not counted; the jobs had a steady loss of 1% | Right |
| A duplex socket between neighbours, which is not in the product | `connection_packets` | Right in 150 jobs, 34 of them with the library under ASan; also when its sockets stayed dead. `MPI_Ssend` to a neighbour that computes took 1.75 ms, against 0.35 to 0.5 |
| [The survey and the shorter lease](one-controller.md) | 6 recorded jobs, all of which restarted | Right, as are 7 reproductions of old bugs of restarts |

Two older recording checks ran with fresh seeds, and every promise was kept: 36 jobs with 99 faults, and 20 jobs with 131, which include those 6. Of these, 28 had `--readers always`.
The second check drops all `SLUICE_*` variables, so we ran a copy that sets `SLUICE_OUTPUT_IS_LOG=1`.

## What was found

| Find | State |
|---|---|
| **A hang.** Copies of long messages to a collector took a quarter of the send limit until they were received. Behind 20 such `MPI_Isend`, blocking sends of 15 MB in all no longer fitted under 16 MiB, and a program that finishes on `1a9e84fc` deadlocked | fixed: they have room of their own. The reproduction was rerun |
| The manual had promised that a send of over 256 KiB always waits for its receive | the changelog has the upgrade step |
| Seven senders' results of 4 MB took 25 to 53 ms, against 17 to 28 | fixed: 16 to 19, against 17 to 18 |
| **Lone sums are slower on a host that other programs crowd.** With 12 ranks on 3 nodes and 16 cores, at a load of 110, one took 1.8 to 2.7 ms, against 0.7 to 1.4, in five turns of five. 8 ranks on 4 nodes went either way, and 16 on 4 were faster in four turns | open, and not profiled. Our guess is that every carrier needs a core in each round, where only the leaders did |
| Counts that disagree across the carriers' longest vector now wait for ever, where they gave an error | [the manual allows that](../docs/collectives.md#when-ranks-disagree) for ranks that choose different algorithms; we first took it for a bug |
| Two changed tests were looser than the old ones: [NR96 and CT2](changed-tests.md) | both mended by their authors |

We also guessed, wrongly, that a persistent alltoall could choose its algorithm differently on two ranks, that the new paths would hide a true deadlock, and that they would keep an idle job busy.

## What was not tried

Real machines, real delay (this kernel has no netem), and over 36 nodes. RDMA and GPU buffers with any of the new paths. A reader whose core a real-time rank takes. A front behind NAT, and the loss of a whole rack.
Memory beyond the report's two peaks and the older checks' bounds. Jobs of over a few minutes. The changes to the recovery, none of which is in the product.
