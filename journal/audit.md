# Audit

Each promise, held against records of what ranks sent and got back. The [clients and the
checker](../tests/audit/README.md) were written from the promises and these documents, without reading
the implementation. A second auditor reviewed the first one's checker, and added what it had left out.
A third made the last pass of that round. A fourth added the scenarios for the paths from rank to rank and for fenced
recoveries. That one wrote them from the documents too, but read the code of those paths after the first finding.

    make audit        # 278 jobs on one host, in about 14 minutes

## The latest pass

At a628ae28 **all 278 scenarios kept every promise that they check,** and all 26 tests of [a user's day](#a-users-day) passed. Each ran once, and none was skipped.
The scenarios ran six at a time, on a host of 32 cores that was overloaded with other work.

| Jobs | Faults | Messages | Probes | Reductions | Datagrams | GiB from rank to rank | Recoveries | Slowest error |
|---|---|---|---|---|---|---|---|---|
| 278 | 557 | 11,596,459 | 3,740,146 | 586,372 | 4,705,731 | 291 | 16,433 | 20.9 s |

| Promise | Jobs that check it | Their faults |
|---|---|---|
| P1: exactly once, whole and in MPI's order | 278 | 557 |
| P1: a probe sees what then comes | 247 | 317 |
| P2: overflow is only delay, and no sender starves | 194 | 461 |
| P3: the report is honest | 277 | 556 |
| P4: the same bits | 206 | 272 |
| P5: bounded memory | 276 | 555 |
| P6: up to 9.5 s is only delay | 146 | 461 |
| P6: all survivors fail within 30 s | 83 | 95 |
| P7: strangers stay out | 19 | 20 |
| The exit code, one line, and no process left | 278 | 557 |
| Status, metrics and advice are true | 3 | 2 |
| Bad arguments are errors | 18 | 14 |

In the 25 jobs that measure it, none of 1,316 recoveries took over 100 ms, and the slowest took 69 ms. That says nothing about 1,000 machines.
The pass had no jobs with random faults. Nor does it show that the promises hold under every fault: the [known issues](../docs/known-issues.md) list those that break them.

**All other figures on this page are of older commits,** from before the fixes since 1c29f27. A silent machine was then given up after 10.9 s, and now is after 20 s.

## The last passes before 1c29f27

A sixth auditor, who had written none of the runtime, added 15 scenarios and ran everything on an overloaded host. That auditor read
the code for fragments after writing them. **One random job exceeded the checker's limit on memory,** as described below. All other
checks held in every job, and the 26 tests of a user's day passed at both commits.

| Pass | Commit | Jobs | Faults | Messages | Reductions | Datagrams | Recoveries | Slowest error |
|---|---|---|---|---|---|---|---|---|
| all scenarios | 9f5549c | 278 | 598 | 13,223,865 | 774,760 | 5,222,075 | 19,259 | 16.0 s |
| random faults on the paths from rank to rank, seeds 300 to 359 | 9f5549c | 60 | 432 | 7,907,449 | 176,955 | 1,685,541 | 15,615 | 11.5 s |
| the same with `--bulk libfabric:net`, seeds 360 to 379 | 9f5549c | 20 | 147 | 1,918,141 | 44,126 | 435,773 | 3,377 | 11.5 s |
| random jobs and faults, seeds 9000 to 9039: **9035 failed** | 9f5549c | 40 | 104 | 776,452 | 39,322 | 145,104 | 3,403 | 11.5 s |
| all scenarios again, after a fix to the links | eaa9f58 | 278 | 599 | 13,484,253 | 733,816 | 5,269,085 | 18,817 | 16.0 s |
| random jobs and faults, seeds 9040 to 9063 | eaa9f58 | 24 | 56 | 598,995 | 28,930 | 126,258 | 2,300 | 10.9 s |
| all scenarios and a user's day, after the last change to the runtime | 6f1583e | 278 | 596 | 13,019,213 | 690,994 | 5,163,089 | 18,678 | 16.0 s |

### The job that failed

In seed 9035, one rank's resident size grew by 51.7 MiB, where the checker allows 50.5. That limit covers the client's buffers as well as
Sluice's, so we ran the job again with instruments to tell them apart.

| Part of a rank | What we measured |
|---|---|
| Live allocations of the libraries | At most 6.7 MiB after 70 steps, 8.3 after 400, 8.7 after 1,070 and 8.9 after 2,340. Collectives may keep 6 MiB of scratch space |
| Shared memory | At most 4.8 MiB in the rank that had failed |
| Pages of code | 12 MiB, most of them first touched after the checker's first reading. The checker has no allowance for them, and [the sum](../docs/memory.md) did not mention them |
| The client's own buffers | Up to 26 MiB, which depends on the order in which messages arrive |
| Holes that `malloc` leaves between those | With large blocks mapped apart, the largest growth in three runs of 100 s fell from 49.7 to 43.4 MiB |

So we found no leak, and no sign that [P5](../README.md#promises) is broken. Nor is the growth new: the same three runs reached 48.8 MiB at ab6e140.
But this is inferred from other runs, since the failed one recorded only its total. The instrumented run of 2,340 steps exceeded the limit too.
**The limit has not been changed, so this job can fail again.** A sound check would count the client's buffers apart from Sluice's.

A reviewer then ran the same job without faults, with instruments of their own, for 177 steps and for 3,987. The largest growth was 44.0 and 53.5 MiB, so
the limit can be exceeded without any fault. The checker reads a high-water mark, which a longer run has more chances to raise. What the libraries held
between bursts stayed under 5.6 MiB, and rose by at most 0.2 MiB over the last eleven twelfths of the long run. Their peak was 8.9 MiB and the client's 24.6.
Shared memory reached 5.3 MiB, and pages of files grew from 3.6 to 11.6 MiB in both runs. This agrees with the table, though it could not show a leak of some tens of bytes a step.

### Fragments

| What is promised about shortcuts | What was done, with an MTU of 1,500 bytes |
|---|---|
| A long datagram travels in fragments, however the kernel hands them over | Links passed each train whole, or packet by packet, or packet by packet into a kernel that merged them again |
| A missing, late or wrong fragment only makes its datagram a lost one | Single fragments were dropped, altered in header or data, doubled, reordered, replayed and misdelivered |
| A collector with more feeders than places gets every result in order | 18 feeders on other machines overflowed one collector, through freezes, resets, cuts and kills |
| A rank may have a clock of its own | Fragments were spoiled while the ranks' clocks were 100,000 s ahead or 30 s behind |

The older scenarios had done little of this. Their feeders had an MTU of 9,000, and their firewalls dropped whole trains. The new ones count
fragments before each fault, and after it if the job survives. Twelve were also kept with a client whose results were up to 33 KiB long.
Two bugs were planted to test them. Skipping the tag of long datagrams was caught. Failing to split a merged read was missed at first, because the agents
then deliver everything. A stricter check now catches it, and was part of the second full pass.

In calm jobs on this host only about one result in 20 went as a datagram, and a full window of 341 KiB was not shown to occur. No job is long enough
to need packet numbers of 64 bits. The new routine for libfabric's tags is covered by the scenarios that corrupt its connections.

### The passes before these

A fifth auditor, who had written none of the runtime but read the newest changes to it, ran every scenario and added 31.
All of these passes ran on one host that was overloaded with other work. Every promise was kept in each.

| Pass | Commit | Jobs | Faults | Messages | Reductions | Datagrams | Recoveries | Slowest error |
|---|---|---|---|---|---|---|---|---|
| all of the older scenarios | b76e5af | 229 | 509 | 10,730,688 | 300,027 | 3,511,401 | 16,240 | 16.0 s |
| random faults on the paths from rank to rank, seeds 200 to 235 | e08730b | 36 | 250 | 3,909,144 | 88,192 | 726,017 | 11,434 | 11.5 s |
| all scenarios, old and new | 0789cfd | 262 | 554 | 11,557,515 | 695,267 | 4,316,805 | 17,385 | 16.0 s |
| after the states of a channel were rewritten: the new scenarios, and 26 older ones | 06884c1 | 57 | 56 | 1,092,519 | 448,718 | 816,311 | 3,757 | 10.9 s |
| all scenarios again, after the last fixes | ab6e140 | 262 | 558 | 12,122,055 | 783,315 | 4,510,131 | 18,499 | 16.0 s |

| What the new scenarios cover | What was done | Jobs |
|---|---|---|
| A collector's one-way shortcuts | Its datagrams were meddled with, lost or left unacknowledged. It began to reply to 19 feeders in the midst of that. Processes were frozen, cut off and killed, the collector among them. Results that arrive as datagrams are counted before each fault, so the path is known to be in use | 13 |
| A [connection that takes over](../docs/large-messages.md) from chunks | Three messages of 3 MB at once go to a new partner in each step. Connections were reset all the time, so they took over again and again, while ranks were paused, cut off or killed. In the calm job, the count of bytes proves that a message was split | 8 |
| The allreduce that three ranks of a machine share; intercommunicators, neighbourhood collectives and collective file calls | Jobs have 3 or 4 machines, also with uneven numbers of ranks. Four allreduces are pending at once, and each must give the documented bits. Every block is recorded on both sides, through full pools, meddled datagrams, resets, freezes, cuts and kills | 10 |

Ten of these were also kept with `--bulk libfabric:net`. Three failed at first through two mistakes of their own, which are
[rows N9 and N10](changed-tests.md#changes-that-had-no-row). Nothing that is visible from outside shows that a one-way
shortcut really gave up its place, or which ranks shared an allreduce. Those jobs only have the shape that calls for it.

## The paths from rank to rank, and frozen machines

These promises are newer than the passes further down. Most of their jobs have 8 ranks on 4 machines, with exactly one
core for each rank, so that ranks are bound, spin, and open shortcuts and
[connections](../docs/large-messages.md). A scenario fails if the report does not show traffic on the paths that it is about.
All ran on 8 cores of a host that was overloaded with other work. Some have since run [on real machines](#on-real-machines).

| Pass | Commit | Jobs | Faults | Messages | Datagrams | GiB on ranks' connections | Recoveries | Fenced |
|---|---|---|---|---|---|---|---|---|
| random faults on these paths, seeds 60 to 139: all kept | ee96df4 | 80 | 574 | 6,848,140 | 1,664,675 | 45 | 15,418 | 169 |
| all scenarios, old and new: 173 kept, and two were too slow (finding 13) | 0341598 | 175 | 305 | 4,915,452 | 1,400,548 | 114 | 10,023 | 330 |
| after the fix for that, the new scenarios again, without the three on 40 or more machines: all kept | 9d2d505 | 73 | 186 | 3,223,596 | 1,211,219 | 73 | 5,943 | 297 |

All 175 scenarios ran once more at ef2192e, with 333 faults, 7,738,956 messages and 12,929 recoveries. No message was lost,
doubled, reordered or altered, and every survivor was told in time. Two scenarios failed for other reasons. In `stutter-crowd` the
checker's count of a rank's descriptors was one short ([row A8](changed-tests.md)). `stutter` demands that something is fenced, and
by chance no freeze fell into a recovery; it now also freezes a machine across an overflow that is certain to come.

Seeds 0 to 59 kept every promise too. So did 14 scenarios under AddressSanitizer and UBSan, without the checks of memory. At
06a0b96, so did 59 of the older kind of seeds, 8000 to 8059, and the other one failed by the checker's mistake (finding 15).

| Promise | What was done | Result |
|---|---|---|
| Nothing rests on a datagram | Datagrams were lost, doubled, reordered, held for 20 ms or 1 s, altered, cut short, replayed, reflected and sent to the wrong rank. They were blocked in one direction, refused, forbidden at the sender, or dropped if long. MTUs were 1,500, 9,000 and 60,000 | kept |
| Nothing rests on a rank's connection | Connections were reset, corrupted, replayed, made lossy, and silenced in one or both directions or only for acknowledgements, also under `--recovery strict` | kept, since finding 13 was fixed |
| Order holds across a change of path | One channel carries lengths from 0 to 1.5 MiB, with wildcards, probes, cancels, derived datatypes, truncation and threads, through pools from 16 KiB | kept |
| A firewall that passes only the links costs only time | It dropped or refused both paths, from the start or from the middle of the job | kept |
| A message arrives without its sender's help | The sender stays outside MPI, or goes straight to `MPI_Finalize`, while its path fails | kept |
| Only links declare the job failed | The links were cut while both other paths still worked; a machine was killed during a flood of datagrams | kept |
| A recovery waits for no rank, and fences one frozen machine | A team of ranks must keep overflowing and going on, while other ranks are stopped in mid-transfer, or their machine is frozen or cut off. Those may also hold credit and grants of the team's | kept, but see findings 12 and 13 |
| Freezes are only delay | Ranks, agents and machines were frozen for 10 ms to 1 s at random, many times a second, and for 9.5 s | kept |
| Direct links follow the traffic | 49 machines change partners in every step. Once links have been seen to close, machines are frozen, reset, cut off or killed | kept |
| Descriptors are bounded | Each rank and agent is counted every fourth step. Two jobs have a limit of 64, one of them among strangers | kept |
| Strangers stay out | Nonsense at every rank's UDP port for 13 s is never answered; false and replayed greetings between ranks | kept |
| Deadlock is found, and only when it is real | After all of these faults at once, and during a cut of 9.5 s | kept |
| SIGTERM gives a grace | Sent to one launcher, also behind a cut, it reaches every rank and the job ends with 0. Ranks that outstay it give 143 | kept |
| `--silence-limit` moves both limits | At 15 s, pauses and cuts of 14 and 14.5 s are delay, and 16.5 s is fatal | kept |
| The program's rounding mode does not reach a reduction | Ranks round upward and toward zero in turn | kept |

Not tried: `--silence-limit off`, subnormal numbers and traps, IPv6, a fence of more than one machine, which takes 100
machines, and these scenarios under ThreadSanitizer.

## With `--bulk libfabric`

These scenarios run the jobs of the section above with large messages [read through libfabric](../docs/rdma.md), once on the provider `net`
and once on `tcp;ofi_rxm`. Their author had read that code, but had written none of it. `audit.py --bulk` also puts any other
scenario on this path.

| Pass | Commit | Jobs | Faults | Messages | GiB read by libfabric | Messages that fell back | Recoveries |
|---|---|---|---|---|---|---|---|
| the scenarios `libfabric-*`: all kept | 7b8cc2c | 52 | 173 | 3,362,082 | 92 | 1,029 | 4,752 |
| random faults, seeds 0 to 11 on `tcp;ofi_rxm` and 12 to 23 on `net`: all kept | 7b8cc2c | 24 | 168 | 2,479,864 | 12 | 665 | 3,831 |
| the scenarios again, after the last changes to this path: all kept | 98841cb | 52 | 172 | 3,160,386 | 82 | 1,024 | 4,615 |

The provider's own connections were reset, corrupted, made lossy, and silenced for 3 s, for good, and in the middle of a read. Ranks,
agents and machines were paused, cut off and killed. A scenario fails if the report shows no reads, or no fallback where there must
be one. There were two findings:

- **A rank could crash in `MPI_Finalize` on `tcp;ofi_rxm`,** if a read had been given up halfway. That happened in at least 6 of the first 25
  jobs. The fault is in libfabric 1.17, and a902ef6 [avoids it](testing-rdma.md#a-crash-when-an-endpoint-closes). The scenario
  `libfabric-rxm-half-a-read` forces it, and is part of `make test`.
- **If the fabric and the ranks' TCP connections both fall silent, each peer cost two waits of 1 s,** and again at every retry.
  `connections-silent-strict` does that when it is given `--bulk libfabric:net`. Its steps then took 2 to 15 s on an overloaded host,
  and it missed its limit of 60 s for ten steps. Now a rank [waits only once for each path](silent-paths.md), and the
  combination is the scenario `libfabric-*-all-silent-strict`. Fifteen other scenarios were run in that way, and were kept.

## On one host

Most jobs are 8 to 13 ranks on 4 machines, each with its own launcher and network namespace, and overflow in
nearly every step. Faults are signals and nftables rules. They strike under load, in `MPI_Init` and in
`MPI_Finalize`.

| Pass | Commit | Jobs | Faults | Messages | Probes | Reductions | Recoveries |
|---|---|---|---|---|---|---|---|
| first | cd469c8 | 63 | 60 | 629,541 | 97,816 | 63,465 | 2,539 |
| after the fixes that the audit led to: all kept | 1a25c7f | 98 | 86 | 677,594 | 162,068 | 91,062 | 4,263 |
| 97 kept, and one failed by the checker's mistake: finding 11 | 9b7bfb4 | 98 | 86 | 714,286 | 172,036 | 90,426 | 4,312 |
| latest, in the table below: all kept | c20731d | 98 | 86 | 656,090 | 157,759 | 85,677 | 4,011 |
| the same runtime, once the check of a status had been tightened: all kept | 1596693 | 98 | 86 | 773,551 | 187,465 | 103,132 | 4,845 |
| random jobs and faults, seeds 0 to 399: all kept | c8351c6 | 400 | 1,018 | 8,960,921 | 2,447,572 | 472,065 | 40,739 |
| the same, seeds 400 to 499: all kept | bf2636b | 100 | 244 | 2,308,278 | 640,988 | 116,159 | 10,660 |
| seeds 7000 to 7099: all kept | 9b7bfb4 | 100 | 248 | 1,980,224 | 549,039 | 99,780 | 9,944 |
| seeds 7100 to 7199: all kept | c20731d | 100 | 232 | 2,204,023 | 610,559 | 113,399 | 11,621 |

| Promise | How it was checked | Runs | Faults | Result |
|---|---|---|---|---|
| P1: exactly once and whole | Both sides record each message's number, length and digest. They must balance in every step. A failed job may lack messages of its last step, but not have a wrong one, nor have passed one over | 98 | 86 | kept |
| P1: MPI's order | No message overtakes an earlier one that its receive admits, on one tag or across tags. No receive gets a message that an earlier, pending one admits | 98 | 86 | kept |
| P1: probes | What a probe or a matched probe reports is what then comes, and obeys the same order | 87 | 82 | kept |
| P2: overflow is only delay; no sender starves | Pools and send limits from 16 KiB; 400 messages from every rank wanted last first; a quiet sender among endless floods, at a collector that receives or probes; polling past a full pool. Blocking sends must return while the receiver is outside MPI or stopped, and during a recovery, and arrive while the sender computes | 57 | 43 | kept, since findings 1, 4 and 9 were fixed |
| P3: recoveries are reported, never too short | The report's counts, lists and maximum agree with each other and with the records. A recovery held up for a known time must show it, and name the machine. No overflow, no recovery | 97 | 85 | kept |
| P3: under 100 ms | Read from the reports of jobs without pauses or cuts, on up to 37 machines. This says nothing about 1,000 | 13 | 0 | 0 of 829 over; slowest 37 ms, on a host that was busy with other work |
| P4: the same bits | Every result of allreduce, reduce, the scans and reduce-scatter equals [the documented tree](../docs/collectives.md#the-order-of-combining), computed by the checker: sums, and the program's own subtraction. On 1 to 37 machines, in blocks and dealt round, with and without overflow, also in shuffled groups | 80 | 82 | kept |
| P5: bounded memory | Each rank's peak from `/proc` against [the sum](../docs/memory.md), and the report's peaks against their limits. The sends that return while a receiver stays away must fit its pool and their send limits. 600 MiB and 900,000 empty messages at a sleeping collector; a flat heap under cancels, probes and new communicators | 94 | 82 | kept |
| P6: up to 9.5 s is only delay | Pauses of a rank, an agent, the root or everything; cuts both ways, one way, of a pair and of a relay; loss, resets, flapping, long packets dropped; 13 s of computing, also inside a reduction's function | 30 | 43 | kept, but see finding 3 |
| P6: survivors fail within 30 s | Kills, early exits, `MPI_Abort`, and pauses and cuts of 11.5 s or for good. Each survivor's pending call, in every thread, and up to nine later ones must give the job-fatal error, and none before the fault | 41 | 43 | kept; slowest 16.0 s. But see finding 10 |
| P7: strangers stay out | Nonsense at both ports, a wrong secret, restarted machines, and altered packets. Recorded traffic is played back while links reconnect, in a dead machine's place, and into the next job. The secret is not on the wire, nor with any rank. Another user gets neither status nor shared memory | 9 | 7 | kept |
| The end of a job | Exit code 0 only for a sound job; one line, which blames the one that was killed; no false deadlock notice; whole lines of output; no process left | 98 | 86 | kept |
| Status and metrics | Against the records, the faults and the report: each rank's state and pid, who is full, who is silent, and the totals. In a job at rest, to the message | 3 | 2 | kept |
| Bad arguments are errors | 12 bad calls give their classes; truncation past a full pool writes nothing beyond the buffer | 1 | 0 | kept |
| The checker itself | It must reject 54 doctored records, each under the right promise | 5 | 2 | all rejected |

These promises are part of the jobs above, and are held to the same rows:

| Promise | Jobs | Faults |
|---|---|---|
| Derived datatypes, every send mode, cancelled sends, and gathers, scatters and all-to-alls through full pools | 19 | 15 |
| `MPI_THREAD_MULTIPLE`: four threads in each rank, two of them receiving on one communicator | 4 | 3 |
| Under MPICH's `mpiexec`, under `srun`, and `sluice run` in a Slurm allocation; each node in a namespace | 4, 4 and 2 | 10 |
| The advised pool avoids overflow (but see finding 7); a deadlock is announced, and `--on-deadlock abort` ends it | 1 and 1 | |

## On real machines

The latest pass, at b98b76f, was [the unattended one](../tests/audit/README.md#a-whole-pass-unattended) on 32 virtual machines of one core,
with an MTU of 9,000 bytes. Its 13 jobs met 37 faults: freezes, resets, lost datagrams, cuts, kills and restarts. **Every promise that it checks was kept.**

| Messages | Reductions | Recoveries | Machines and links fenced | Datagrams | GiB from rank to rank | Of those, by libfabric | Slowest error |
|---|---|---|---|---|---|---|---|
| 727,921 | 144,002 | 331 | 128 | 697,572 | 9.7 | 2.0 | 11.5 s |

It lasted 136 s, with up to four jobs sharing each core, so a job made only 5 to 109 steps. It did not try `sluice status`, or several machines writing to one file.
[The endurance run](../tests/audit/README.md#the-endurance-run) of two hours on 16 machines has not been made yet.

The two earlier passes had 128 ranks on 32 such machines, before ranks had paths of their own. Both kept every promise below.

| Pass | Commit | Jobs | Faults | Messages | Probes | Reductions | Recoveries | Slowest error |
|---|---|---|---|---|---|---|---|---|
| first | 818c558 | 9 | 11 | 81,151 | 24,447 | 14,333 | 68 | 11.9 s |
| second | 2c0c388 | 6 | 6 | 81,733 | 22,124 | 10,260 | 78 | 11.5 s |

The second pass had a cut of 16 machines from 16, a loss of power and a restart, a killed rank, a killed agent, and pauses of
9.5 and 11.5 s. Two jobs had uneven traffic, datatypes and cancels, and one had threads. It was the shorter one: only
the first had a job without faults, cuts of 9 s both ways and one way, and a loss of power on machine 0.

| Promise | Runs and faults, first | second |
|---|---|---|
| P1: exactly once and whole, MPI's order, probes | 9 and 11 | 6 and 6 |
| P2: overflow is only delay | 2 and 4 | 1 and 1 |
| P3: recoveries are reported, never too short | 8 and 10 | 6 and 6 |
| P4: the same bits | 9 and 11 | 6 and 6 |
| P5: bounded memory | 2 and 4 | 6 and 6 |
| P6: up to 9.5 s is only delay | 1 and 4 | 1 and 1 |
| P6: survivors fail within 30 s | 7 and 7 | 5 and 5 |
| P7: a restarted machine stays out | 2 and 2 | 1 and 1 |
| The end of a job | 9 and 11 | 6 and 6 |

**P3's 100 ms is not kept on 1,000 machines:** 15 of 224 recoveries took longer at 269f95e. See [scale](scale-at-the-release.md).

## As a new user

At e07afc6, `make demo` and then `make test` passed in five fresh clones out of five, in 16 to 18 minutes each. One of them was on a fresh
Debian 12 root (`debootstrap --variant=minbase`, then `make` and `git`), where the two commands installed all that they need.

The README's other commands were last tried on such a root at d3ef176 and c20731d, and all worked: its `sluice run` lines (4,096 ranks as 512 machines; `--join`
with two), `status`, `report`, `make deb` and its installation, and MPICH's `mpiexec`.

Order matters in such a check. At 30f0058 `make demo` failed in a fresh clone, and our checks had missed that because they had run `make` first. `.ci/run` now
begins with the demo, and looks at its image and its SEG-Y file.

## A user's day

The passes above attack a job. This one asks whether a healthy job survives what real programs do, and the places where
they run. It was made at b76e5af, from the documents alone, on one host that was busy with other work.

The usual job had 6 ranks and a pool of 64 KiB. In every step it exchanged 1.2 MB with its neighbours, forced a collector to
overflow, and ran collectives, and it checked every answer. Most cases ran as one machine, as three local nodes, and as three
hosts under MPICH's `mpiexec`. Where Sluice failed, the case was run again under MPICH 4.0 and Open MPI 4.1.
**No job gave a wrong answer.**

| | What was tried | Result |
|---|---|---|
| Child processes | `fork`, `system` and `popen` with messages in flight; children that crash, outlive the rank or take 13 s; a fork of 6 GiB; a whole `sluice run` inside a rank | survived |
| Signals in a rank | SIGALRM and SIGPROF every 0.5 ms without `SA_RESTART`; `sigwait`; a handler that sleeps for 13 s; a SIGSEGV handler that unprotects message buffers | survived, except for D2 |
| Floating point | traps in C and in Fortran; flush-to-zero on some ranks during a sum of subnormal numbers | survived, and the sum was exact |
| Threads | OpenMP with and without binding; 500 busy threads in each rank on one core; stacks of 16 KiB; 40 MB of thread-local data; a main thread that exits; real-time priority | survived, except for D6 and D7 |
| Languages | Fortran with OpenMP; Python with NumPy and `multiprocessing`; C++ that calls MPI in static constructors and destructors, with its own `new` and locale | survived |
| Tools | gdb from the start and attached, `gcore`, `strace`, `perf`, `-pg`, AddressSanitizer, jemalloc and tcmalloc; valgrind | survived, except for D1 and D3 |
| Suspension | Ctrl-Z, `bg` and Ctrl-S in a terminal; `scontrol suspend`; a cgroup's freezer; SIGSTOP and SIGCONT every few milliseconds | survived for 3 s, and for 13 s with `--silence-limit off`. Without that, 14 s ends the job, as P6 demands |
| Slurm | another user's job, job arrays, `--export=NONE`, `--multi-prog`, steps in turn and side by side, a heterogeneous step under PMIx | survived. A heterogeneous step under `pmi2` did not start, and nor did MPICH's |
| Containers | each rank in its own user, PID, IPC or UTS namespace; filters that refuse `process_vm_readv` or recent system calls; no `/sys`; `/proc` with `hidepid`; `/dev/shm` of 1 MiB or read-only; a quota of a tenth of a core for 24 ranks | survived, except for D4. `sluice run` needs `/proc`, as MPICH does |
| Limits | 32 descriptors, or all used up by the program; no locked memory; 512 MiB of address space; 200 ranks of an unprivileged user with 1,024 descriptors; four jobs on the same cores | survived, but see D5 |
| File systems | one that is frozen for 14 s, holding the output, the report and an MPI-IO file; a collective write to a full one | only a delay; `MPI_ERR_NO_SPACE` at every rank |

Seventeen such cases are now [part of `make audit`](../tests/audit/README.md#a-users-day). MPICH passes 13 of them and Open MPI 15.
Nine more were added with the fixes below, and each of the eight that is about a finding failed before its fix.
These are the findings:

- **D1. Under valgrind, `MPI_Init` closed all of the program's descriptors.** Its output vanished, and the job exited with 0.
  Fixed in 3f459b1.
- **D2. Under `srun` or MPICH's `mpiexec`, a timer's signal during `MPI_Init` could end the job.** With a timer of 0.5 ms, about a
  third of the starts failed. `sluice run` was not affected. Fixed in 1a9cdd8, after which 84 starts of 84 succeeded.
- **D3. valgrind reported uninitialised bytes inside Sluice** when large messages crossed machines. Nothing was uninitialised:
  valgrind says the same of any tag that OpenSSL's AVX code computes. Sluice now tells it so, and the job is clean.
- **D4. A rank in a time namespace of its own was blamed for overwriting shared memory.** Both other libraries run such a job.
  Now Sluice does too, with a rank's clock 100,000 s ahead or behind, and it still notices a stopped rank in time.
- **D5. Limits on address space and on processes are met sooner than with MPICH,** and the errors did not say which limit it was.
  Under another launcher, a rank was also said not to have called `MPI_Init`. The errors now name the limit and the need, and
  [limits.md](../docs/limits.md#containers-resource-limits-and-tools) has the figures. The need itself has not changed.
- **D6. With a rank on every core, a rank's own threads shared that core** if only a wrapper script set `OMP_NUM_THREADS`.
  `MPI_Init` now [gives up the binding](../docs/launching.md#binding-ranks-to-cores).
- **D7. A CPU quota could end a healthy job.** With 512 busy threads under a quota of 0.2 core, 2 of 8 jobs failed
  because a rank or an agent seemed to have been stopped. MPICH and Open MPI finished. Linux left even a thread that only sleeps
  without a turn for up to 14 s, so P6's limit was really passed. With `--silence-limit 60s`, 3 of 3 jobs finished.
  This is [fixed within a machine](bugs/cpu-quota-kills-job.md), and still open between machines.

[The journal](users-day.md) has the causes of D3 to D7. A program built with ThreadSanitizer got false reports and did
not finish, and it failed under both other libraries too.

### Memory limits, and a long run

A later pass, by the author of the fixes for D3 to D6, tried what the first had left out. The first four rows ran on emulated
machines with Linux 6.1 and version 2 of cgroups. `make audit-guests` repeats the second to the fourth.

| | What was tried | Result |
|---|---|---|
| A job that just fits | 4 ranks in one cgroup, with limits from 64 MiB down to 12 MiB | The least that sufficed was 32 MiB, against 40 for Open MPI and 64 for MPICH. Below that the kernel killed a process, and none of the three exited with 0 |
| The page cache | A reader of large files shares a limit of 24 MiB with two ranks and their agent | survived |
| The out-of-memory killer | It takes a rank, an agent, or the process that forwards output, on one of two machines | Both launchers fail, and no rank is left. The line names the victim; a dead agent's neighbour says that its machine fell silent |
| The date | It is set a day ahead on one machine and a day back on the other, and then jumps by an hour several times a second | survived |
| Housekeeping | The host is renamed. The installation, the program and the temporary folder are deleted | survived |
| An upgrade | The installation is replaced by a later build before the first MPI-IO call | survived |
| Rotating the log | The output's file is copied and truncated, and then renamed | no line was lost |
| A lost folder | The folder for the report is deleted | The ranks finish. `sluice run` then says that it cannot write the report, and exits with 1 |
| Many recoveries | 1,500 and 30,000, with 16 ranks on 4 local nodes | The report grew only from 576 KB to 597 KB, and the largest agent from 18.2 to 18.4 MiB |

Not tried: swapping, network file systems and GPUs. Nor has a counter of 32 bits wrapped around in a real job: the longest run sent
0.9 billion messages on one channel. Only [the simulator](../tests/sim/README.md) and the unit tests, which start their counters near the end, cover that.

## Findings

1. **A sender could starve.** If its next message was larger than the whole pool, which takes a pool of
   about 64 KiB or less, a receiver calling `MPI_Recv` with both wildcards never got it for as long as
   others kept sending. The scenario is `starvation-one-machine`. Fixed in 1050d9a, and
   now part of `make test`.
2. **The limit is 10.9 s, not 10.** A pause and a cut of 10.4 s were both only delay. What can be relied on
   is 9.5 s for delay and 11.5 s for an error.
3. **Short faults that overlap add up.** With machine 0 paused from 0 to 9.5 s, and machine 2 cut off from
   5 to 14.5 s, machine 2 hears nothing from it for 14.5 s, and the job fails. Two overlapping pauses did not
   add up, nor did faults half a second apart.
4. **Polling can miss a message for ever.** A rank whose pool is full polled 3,000 tags in turn with `MPI_Iprobe`.
   In 8 s and over 1,200 rounds it never found a message that waited on another machine. With 2,000 tags it did,
   after 104 rounds. The scenario is `many-patterns`. [Fixed](polling-many-patterns.md), and now part of
   `make test`.
5. **Links are slow to come back after long packets were dropped.** After 5 s of that and 1 s of a sound
   network, a cut of 9.5 s was fatal; after 9.5 s of it, also with 3 s between. Either fault alone is only delay.
   [Fixed since](link-redial.md#after-a-path-that-dropped-long-packets), and now part of `make test`.
6. **Posted receives past a full pool cost the square of their number.** 250 wildcard receives, served one at a
   time, took 0.34 s; 1,000 took 4.3 s, against 0.06 s without overflow.
   [Fixed since](news-with-a-tag.md): 1,000 take 0.08 s.
7. **The advice on the pool can be too low** when sends have blocked at the send limit: once in ten runs it was
   2,304 KiB for a job that needs 2,440. [Fixed since](pool-advice.md).
8. **The first checker had gaps.** It took the job's word for the pool's peak, give or take 20 MiB. It had no check
   for a message passed over just before a failure, a receive passed over, a launcher that lingers, or the wrong
   rank blamed. Each now has a check and a doctored record, and none of them showed a fault in Sluice.
9. **A sender could starve at a collector that probes with both wildcards.** If it only ever used `MPI_Improbe`, a
   sender on its own machine shut out all others, even with the default pool. With `MPI_Probe` and a pool of 1 MiB
   or less, floods of tiny messages shut out one of 64 KiB. Over 130,000 messages passed in 15 s. The scenarios are
   `starvation-matching` and `starvation-probing`. Fixed in 8ee886b.
10. **Under `srun`, a rank that is killed while the job starts is noticed only after 60 s,** the join's timeout.
    The same holds for MPICH's `mpiexec` with `-disable-auto-cleanup`. [Now after 10 s](../docs/other-launchers.md#how-a-job-starts),
    if another rank of its host is waiting in `MPI_Init`.
11. **Two of the audit's own checks were wrong,** and each failed once on a busy host. `buffering` demanded a recovery of a
    collector that had kept up. `status-paused-machine` refused a true status from an agent that woke before its ranks.
    [Both were replaced](changed-tests.md#a-fourth-review); neither showed a fault in Sluice.
12. **A recovery could list two fenced machines where the limit is one.** If the second root can hear the job but cannot
    be heard, it decides by itself and may fence a sound machine, while the first root fences it. Each decision keeps the
    limit, but the report showed only their union, and no document said so. The scenario is `beside-cut-machine`. Since
    eb8a0a0 the report has `largest_fence`, which the checker holds to the limit, and [the protocol](../docs/protocol.md#the-fence) explains it.
    It now also lists each decision apart, so the checker counts the names itself. The job never goes on without more than the
    limit, because [the second decision adds only machines that had already confirmed](protocol-fine-points.md#rare-cases-of-the-fence).
13. **A firewall that silently drops the ranks' connections is costly.** If it begins in mid-transfer, the job stands still for
    about 1.5 s, until the kernel gives those connections up. Later, a receive waits for each unanswered dial before
    it falls back. Two jobs of 49 machines that changed partners in every step took 10 s a step side by side. One such job
    took about 1 s when its dials were refused. Where the handshake passes and the data does not, every retry stalled the
    program for another second, and `connections-silent-strict` and `connections-unacknowledged` needed over 60 s for ten
    steps. No message was wrong. A peer is now left alone for 32 s after a silence, where it was 1 s, and both pass. The
    price is that a rank which was paused in mid-transfer sends its large messages through the agents for that long.
    No message waits for a dial any more, and `roaming-firewall` drops the dials among changing partners.
14. **Spinning is slow when other programs keep the cores busy.** `many-patterns` missed its limit of 8 s on such a host.
    On fewer cores, where nobody spins, the same steps took under 1 s. It passed in the full pass above, after
    03ae3f8 had made ranks stop spinning when their yields are slow.
15. **Several of the new scenarios were wrong at first,** and [were corrected](changed-tests.md#changes-made-while-auditing-the-paths-from-rank-to-rank).

## The figures that the project states

| Figure | Where | In this audit |
|---|---|---|
| pool 64 MiB, at least 16 KiB; send limit 16 MiB; sends of up to 64 KiB are copied | README, launching | held to at these sizes |
| 9.5 s, 10 s, 10.9 s, 30 s | README, protocol, links | measured above; survivors of a silent fault are told after 10.9 s |
| a message takes its payload and 96 bytes, in slots of 256, and 2% on top | operating | the number of sends that return fits this, for messages of 4,000 bytes |
| a status is half a second old, and metrics a second or two; silence shows after 1.2 s; deadlock after 5 s | operating | metrics and totals under 3 s old; silence within 2.5 s; deadlock between 5 and 6 s |
| a path that passes only handshakes is lost after 15 s | links | survivors were told after 15.0 to 16.5 s |
| grace 10 s, join timeout 60 s, 25 s for a link that never comes up; lines of up to 1 MiB; 63 sizes of machine | launching, other-launchers | launchers ended within 30 s and the grace; lines of 20 KB; the rest not tried |
| exit codes 2 and 127, and that of `MPI_Abort` | launching | seen; the first two by hand |
| tags up to 2^30 - 1 | mpi | 2^30 is refused |
| a rank's and an agent's memory, item by item | architecture, collectives, links | only their totals |
| 73 fault scenarios: 20 + 14, 13 + 17, 7 and 2 | reliability | `ctest -N` lists those, 6 under MPICH's `mpiexec`, and 2 that step the wall clock |
| on 1,000 machines 94 ms at the median, 89 of 202 over 100; on 256, 48 ms and 11 of 251; their stalls; the other bars | README, scale | not run again. Computed again from the raw results, and true. The tables are what `tables.py` prints. The slower storms of the fault runs, and four failed starts on fewer machines, were missing from the prose and are now in it |
| before and after recoveries were made quiet, on 256 machines | journal | all 42 entries agree with the raw results |
| the model's 45 ms with dearer packets and slow wake-ups | journal | its own table says 78; corrected |
| why paths did not open; that netfloor and Sluice had different collectors; that hosts throttle | scale, journal | not in the raw results |
| 1,000,000 seeds, 22 million states, 10 million inputs for each fuzzer, 11,862 recoveries of soak, the earlier run on 32 machines | reliability, simulator | the seeds, the fuzzers and the soak [have been run again, for longer](reliability-runs.md); the models run in `make test` |
| simulated times for up to 12,500 machines | scale-limits | run again at 46de374, and corrected; their author has since replaced them with those of 2b97a3a |
| the number of planted bugs | reliability | 17, as it then said |
| speeds against Open MPI and MPICH, and how many targets are met | performance | not measured again |
| results of MPICH's suite, OSU's, NetPIPE, ScaLAPACK and BLACS | mpi | the last three passed on the fresh root |
| the links' timers, credit, the collectives' thresholds, and 256 strangers | links, protocol, collectives, security | not visible from outside |

## Promises that were not audited

- Fortran and the C++ bindings, and most of the MPI functions that do not communicate.
- Computing for hours: the longest was 13 s.
- Slurm and `mpiexec` on real machines, and a fault in the launcher's own daemons.
- Under other launchers, the exit code of a failed job, which is theirs. Under MPICH's `mpiexec`, the ranks on a
  killed rank's host, which it may kill.
- The report's page, `--interface`, and `--library system`.
- That no bytes from the network crash an agent: only a few thousand connections of nonsense were tried.
