# Some recoveries take over 100 ms

**Found by.** The developers, in their runs on 1,000 machines.

**How it shows.** With 4,096 computing ranks on 400 virtual machines of one core, [13 of 364 recoveries](../third-thousand.md#recoveries) took longer than P3's 100 ms, and the longest took 149.
With halos of 1 MiB on 48 machines of 8 cores it was [1 of 256](../flight-limit.md#with-lanes-and-ample-credit). The first release had 15 of 224 on 1,000 machines, where this code has not run.
With [early acknowledgements](../early-acknowledgements.md#the-finished-code) it is 4 of 300 on 500 machines, and none of 819 as 1,000 nodes of one idle host.

**Cause, on real machines.** A recovery ends when its last machine resumes, and a shared machine or its network stalls now and then. In 11 of the 13, the last machine had heard nothing on any link for 98 to 119 ms,
and no protocol can bring it a resume then. Two waves on bare sockets, beside busy loops on the same machines, took over 100 ms in 44% of their tries.

**What does not help.** [Pausing the ranks, by a timer or by SIGSTOP, a wider tree, and fencing sooner](../pausing-ranks.md) gain nothing or 3 ms. Nor do [priorities](../routing-and-radix.md#who-gets-the-core).

**Still open.** The promise needs machines that do not stall, and we have had none to try.

**Test.** `bench/scale` has the cases for real machines. `make test-100-ms` runs `tests/e2e/recovery_time.py` on one host, which needs 32 idle cores, or 3 with `TEST_NODES=100`. Its two tests are expected to fail.

## After a lost packet

Before Linux 6.15 a link cannot lower TCP's timeout of 200 ms, and a record of a recovery often travels alone. So a machine that is stopped now sends one empty frame behind records that its peer's kernel
has not acknowledged after 45 ms. TCP then sees the gap, and repeats the packet at once. `RecoveryTime.ALostPacketDoesNotWaitForTcpsTimeout` tests it.

We ran eight machines with `rto_min 200ms` on their routes and 2% of TCP's packets lost. With `--recovery strict`, 11 of 60 recoveries took over 190 ms before the change, and 3 of 180 after it. Those three were not traced.
By default the second tree and the fence had already hidden such losses: none of 60 was over 100 ms. No older kernel was run.

## On one host

With 4,096 ranks as 1,000 nodes of one virtual host of 32 cores, it depends on how much processor time that host loses to others. When it lost 12%, none of 100
recoveries in an incast and 14 of 200 in a storm were over, and the longest took 171 ms. When it lost 27%, 41 of 99 and 113 of 206 were over, and the longest took 305 ms.

With the fixes of 0.2.0, we ran `make test-100-ms` twice, on an idle host that lost at most 2% of its time:

| Case | Over 100 ms | Median, ms | Longest, ms |
|---|---|---|---|
| Incast | 0 of 100, and 0 of 100 | 34 and 30 | 49 and 41 |
| Storm | **3 of 178, and 7 of 184** | 54 and 49 | 110 and 121 |

[With the tally](../tally.md#longer-runs), none of 140 was over in the incast, and 1 of 318 in the storm, which took 101 ms. What follows is from before it.

There the slow recoveries wait for a processor. We ran both cases as 100 nodes on 3 cores, which is as crowded, with a prefill of 57 MiB. For that
trial each agent logged every record of a recovery, and the kernel's count of its time on the run queue at each sleep and waking. From the last resume
we followed the records back to the first rejection. In the storm, 23 of 106 recoveries were reported as over 100 ms, and the longest as 135 ms. By the
host's own clock 21 were, and their time went as follows.

| The agent that the recovery was waiting for | Share |
|---|---|
| had been preempted, and waited for a core | 80.6% |
| had been woken, and waited for a core | 13.5% |
| ran | 5.4% |
| slept until a timer, such as the drain's 8 ms | 0.4% |
| slept although the record had been sent | 0.1% |

Such a recovery takes 2 ms of processor time from each agent, which includes the data that it reads and relays meanwhile. With 33 agents on a
core that alone makes 69 ms, and the ranks want the same cores. With 50 nodes on those cores the median fell from 86 to 46 ms, and 1 of 75 was over. In the incast
none of 60 was over. With a core for each of 1,000 [simulated machines](../a-hundred-thousand.md), an incast's recovery takes 15 to 17 ms.

- **No wake-up was lost.** Of 49,530 records in those 21 recoveries, none lay for over 2 ms while its receiver slept.
- **Nothing waited for a retransmission,** for the same reason. The trace does show such waits. With 0.5% of TCP's packets dropped, records lay for up to 43 ms, the incast's median rose
  from 24 to 45 ms, and the longest of 100 took 63 ms.
- **One recovery can follow another.** A machine that overflows, and is fenced before it has said so, needs the next recovery, whose time counts from that rejection. This happened
  in 2 of the 21, and in 4 of 6 in a shorter run. But in each of them that machine was running or waiting for a core all the while, and never slept for the earlier resume.
  The next recovery must hear from it, so starting that one sooner would not end it sooner.

**What failed on the way.** The agent asks for time slices of 0.5 ms, and is mostly preempted in the middle of a turn, so we tried longer ones. The storm's median was 68 and 102 ms in
two runs with 0.5 ms, 82 and 109 with 3 ms, and 108 and 88 with 10 ms. That is no gain that this host could show.

## On a slow network

During an alltoall at 300 Mbit/s, [one recovery of 76 took 163 ms](../more-connections.md#recoveries-on-a-near-but-slow-network) (K124). It breaks the same promise, but was not traced, and its cause may be the data in flight and not a stall.
