# Reliability

A fault may cost time, but never a right answer. This is the evidence: six proofs, each with its
figures and the command that gives them. [What is not shown](#what-is-not-shown) is at the end.
[The audit](audit.md) checks the promises once more, and [tests/](../tests/README.md) has a map of all the tests.

| Proof | Result |
|---|---|
| [Simulator](#1-the-simulator) | at fa38f54, 5,000,000 seeds; in 3 a job outlived a one-way cut of 11.5 s, and none lost a message, hung or ended a healthy job |
| [Models](#2-exhaustive-models) | 44 million states in the searches listed, no error; 16 planted bugs that `make test` must find |
| [Real processes](#3-faults-on-real-processes) | 202 scenarios in `make test`, of which 4 are tests of open bugs; at a628ae28, all 52 tests of `test_verdict.py` that are not of open bugs passed |
| [32 machines](#4-faults-on-32-machines) | at the older commit 978c512: 10 faults, every promise kept; slowest error after 12.0 s, of 30 allowed |
| [Fuzzers, sanitizers](#5-fuzzers-and-sanitizers) | at a628ae28, a million inputs for each of seven fuzzers, with no finding; ASan, UBSan and TSan in `make test` |
| [Soak](#6-the-soak) | at a628ae28, 119,383 recoveries with every message right; heap and descriptors flat, whole memory within its bound |

## 1. The simulator

    make sim                      # a million seeds
    make sim SIM_SEEDS=5000000    # 20 minutes on 24 cores

The shipped protocol library runs in [simulated jobs](../tests/sim/README.md) with cuts, pauses, resets,
corruption, crashes and strangers. Most runs start their counters just below a wrap-around.

At fa38f54, all but three of five million seeds passed. They carried 564 million messages through 6.9 million recoveries.
In those three a job outlived a one-way cut of 11.5 s, and ended with the right results. That bug [is open](bugs/long-cut-beside-a-stall-survived.md).
The protocol has [changed once](bugs/refusals-add-up-across-a-pause.md) since, and the first 923,000 seeds passed with that change. Whether every marked branch is reached was last seen at 72688f1, where all 167 were.

The rest of this section is of an earlier run, at 33dba5b.

A million seeds passed: 94.5 million messages and 1,163,813 recoveries. In 57,450 of them the job had to
fail, and did. All 69 marked branches and situations were reached. The rarest:

| Branch | Seeds |
|---|---|
| the lobby for strangers was full | 76 |
| a send was copied after a matched probe had taken it | 436 |
| a take crossed a cancel request | 852 |

| Seeds with this, during the | alert | stop | drain | resume |
|---|---|---|---|---|
| second overflow | 137,735 | 130,379 | 50,452 | 63,146 |
| short outage | 8,532 | 10,366 | 3,047 | 7,476 |
| fatal fault | 7,213 | 8,942 | 2,801 | 5,949 |

`make test` runs 100,000 seeds, and 38 planted bugs that the checker must catch. Earlier runs found
twelve real ones: see [the journal](simulator.md).

## 2. Exhaustive models

    ctest --preset release -L model -j 8

[Three spin models](../tests/model/README.md) are searched in full, with no loss, duplicate, reordering or
deadlock in any state. The bugs that are planted in them are each found.

| Model | Size | States |
|---|---|---|
| recovery | 3 machines, 2 overflows | 2,050,656 |
| recovery | 4 machines on three levels, 1 overflow, any one machine frozen for ever | 3,983,689 |
| drain | a source, a relay and a destination; 3 packets, 2 recoveries | 3,403,349 |
| grant, query, take | 1 sender, 3 sends, 3 receives, 1 slot, no tag hints | 9,378,798 |
| grant, query, take | 1 sender, 4 sends, 2 receives, 1 slot | 13,151,634 |
| grant, query, take | 1 sender, 3 sends, 2 receives, 2 slots | 4,561,069 |
| grant, query, take | 2 senders, 2 sends each, 1 receive, 1 slot | 4,740,485 |
| grant, query, take | 2 senders, 1 send each, 2 receives, 1 slot | 2,994,550 |

## 3. Faults on real processes

    ctest --preset release -j 32 -R '^fault' -V

24 ranks play 8 machines under the main job's load, and overflow in every step. Each records what it
sent, received and was told, and [a separate checker](../tests/fault/README.md) holds that against each
promise.

| Scenarios | Must be fatal | Must be only delay |
|---|---|---|
| kills, exits, stops and overload of ranks, agents and the launcher | 21 | 14 |
| cuts, resets, loss, duplication, reordering, corruption and dropped long packets between network namespaces; machines that come back | 15 | 19 |
| a congested cable, also with kills, stops and cuts; paths that pass no data | 13 | 6 |

Seven more scenarios play strangers, and six run under MPICH's `mpiexec`. Two doctor true records, in 16 ways, and the checker must reject
each. Another 25 test [the fence](../docs/protocol.md#the-fence), 16 the datagrams between ranks, 13 the connections for large messages,
7 the newer collectives and collective file calls, four a rank that stops while it holds a file's lock, and two step the wall clock. The last 32 test when a machine is given up, and 14 of them
do so in the simulator. Not all of those use the same job and checker. That makes 202 at a628ae28. Four of them are tests of open bugs, which cannot fail `make test`.
What the harness found is in [the journal](fault-harness.md).

    make test-verdict test-figures

At a628ae28 `test_verdict.py` had those 32, and 43 more that `make test` leaves out. Of the 75, 23 were tests of [open bugs](../docs/known-issues.md).
The other 52 ran once, seven at a time on a busy host, and all passed. So did the six tests of `make test-figures`, which hold the runtime to times and amounts of memory that the documents give.

## 4. Faults on 32 machines

Commit 978c512, on 32 machines of one core each, with 128 ranks at peak traffic and an overflow in
every step. Each fault was run once. On every machine:

    sluice run -n 128 --nodes 32 --node-id $I --join $FIRST:$PORT --join-timeout 15 --grace 3 \
        --pool 512K --send-limit 1M --report report.json \
        recording_client records --seconds $SECONDS_TO_RUN --step-ms 0 --flood-mib 4

The fault was injected from outside the machines, and the records checked with
`tests/fault/check_record.py`, as [its guide](../tests/fault/README.md#on-real-machines) says. Its verdict
on all ten runs was "every promise was kept".

These were only delay, and all 32 machines ended with 0. Step times are in ms.

| Fault | Steps | Recoveries | Median before | Longest | Next three | Median after |
|---|---|---|---|---|---|---|
| one machine frozen for 9 s | 175 | 171 | 35.5 | 9,045 | 47, 56, 20 | 35 |
| 8 machines cut off both ways for 9 s | 139 | 137 | 34.5 | 9,289 | 63, 65, 29 | 34 |
| machine 0's packets lost for 9 s | 200 | 194 | 35.5 | 9,356 | 36, 35, 65 | 33 |
| 14 s of 20 ms round trips, 10 ms jitter, 2% loss, 2% duplicates, 5% reordering | 148 | 147 | 41.5 | 3,427 | 428, 1,036, 95 | 35 |

These were fatal. Times run from the fault to each survivor's first error. A machine that stays silent was then given up after 10.9 s, and
now is after 20 s.

| Fault | Fastest | Slowest | The message named |
|---|---|---|---|
| power loss | 10.71 s | 10.75 s | that machine |
| power loss of machine 0, the root | 10.96 s | 11.0 s | machine 0 |
| a machine destroyed (timed from just before) | 10.83 s | 10.88 s | that machine |
| one machine frozen for 12 s | 10.7 s | 12.0 s | that machine |
| 16 machines cut off from 16 | 10.77 s | 10.82 s | on each side, one machine |
| a one-way cut | 10.86 s | 10.91 s | one machine, the same everywhere |

The machine that lost power was started again, and was refused with one line.

These runs showed two flaws, since fixed and given tests, but not run on machines again. The machine
that was frozen for 12 s printed two fatal lines. And a recovery that the 9 s one-way cut held up was
reported as 18.5 s.

## 5. Fuzzers and sanitizers

    make fuzz          # 10 million inputs each, under ASan and UBSan; CI gives each 100,000

The last two are slow, so `make fuzz` gives them a tenth of that. At a628ae28 all seven passed a million inputs each, and `join_fuzzer` a few more.
Each began with an empty corpus. `machine_fuzzer` ran as two processes that shared theirs, and `segment_fuzzer` and `join_fuzzer` as four.
The last run of 10 million each was at the older commit eaa9f58, before the fixes since 1c29f27.

| Fuzzer | Feeds |
|---|---|
| `frame_fuzzer` | the frame parser, frames that go on after a reconnect, and receipts |
| `handshake_fuzzer` | the handshake, and strangers' datagrams |
| `endpoint_fuzzer` | channels: the ranks' state machine |
| `bulk_fuzzer` | large messages on connections between ranks, and their handshake |
| `machine_fuzzer` | flows, recovery and stages. Random bytes never pass the first check of a recovery's times, so it also sends such records in the right shape, with any values in them |
| `segment_fuzzer` | [stray stores](stray-stores.md) into the shared memory |
| `join_fuzzer` | the join |

Runs at older commits found faults that are now fixed: a failure with exit code 256 would have ended the process with 0, a new link's timer could overflow,
and [a wiped ring looked empty](bugs/wiped-ring-looks-empty.md).
`bulk_fuzzer` once [used up its own memory](changed-tests.md#a-fuzzer-that-ran-out-of-its-own-memory). No fuzzer feeds the code that joins a datagram's
fragments, which has unit tests with hostile input.

    make test-asan test-tsan lint      # all part of make test

ASan with UBSan (whose check of dynamic types is not fatal in the two tests that use up every descriptor) runs all but the largest workloads and most of the 9.5 s waits. TSan runs the threaded unit tests,
the MPI tests, the smaller whole jobs, and the fatal faults in processes. `CMakePresets.json` has both lists.
Neither reports anything. `lint` is clang-format over everything and clang-tidy over `src/`.

## 6. The soak

    make soak

24 ranks as 8 machines overflow in each of about 12,000 steps, and the checker reads the whole record.
The test also demands that no process gains a descriptor. At a628ae28 it passed when run ten times as long, with `SOAK_RECOVERIES=100000` and
the same limits: 126,172 steps, 119,383 recoveries and 10,094,573 messages, all checked. The worst process's heap grew by 12 KB and its whole memory by 212 KB. None gained a descriptor, and none was left behind.
A planted leak of 16 bytes a recovery fails even the short form.

That the 212 KB is the agent's store of spare link buffers, bounded at 4 MiB, is inferred and not counted.
The test reached this form after two stricter ones had failed: see [the journal](fault-harness.md).
It would miss a leak of large blocks that stays under 4 MiB in the whole run.

Every fault test that was changed after it failed has had [an independent review](changed-tests.md).

## What is not shown

- **Two cuts with no room for a handshake between them count as one,** so two of 9.5 s can be fatal. The
  gap must be about 20 ms on a local network, and up to 300 ms [in the worst case](../docs/limits.md#failure).
- **Overload has a limit.** An agent that gets no turn for 20 s counts as lost. 4,096 ranks and 1,000
  agents run on two cores shared with 16 busy loops; on one core of a busy host they fail while starting.
- **A chain of pauses that overlap** is fatal if it leaves a link's two machines
  [no contact for 20 s](../docs/limits.md#failure). The simulator aims such chains only at links that are up.
- **A dead rank is named everywhere only if no link is silent or congested at the time.** Its machine tries for 4 s to
  pass word of the failure on, and for 10.9 s along the tree. Machines that miss it fail in time, but name that machine.
- **A recovery's time trusts each machine's monotonic clock.** A stopped process is counted in full. But if the
  clock stands still too, as in a suspended virtual machine, the figure can leave that pause out: on
  machine 0, on the overflowed machine before its alert, or if it is shorter than a round trip.
- **A path that drops long packets for good is fatal,** even with `tcp_mtu_probing`, unless the kernel finds a length that passes within 6 s.
- **Steps of the wall clock** are injected through libfaketime, on all machines at once. That would not
  move a timer that the kernel keeps on that clock; Sluice sets none.
- **Faults aimed at each phase of a recovery** are the simulator's. On real processes they land there by
  chance.
- **Shared memory between processes** is outside the simulator, the models and TSan, which sees one
  process at a time. It has unit tests with threads, and [a review](shared-memory-review.md).
  [Stray stores](stray-stores.md) into it are fuzzed, but those into a message's data go unnoticed.
- **The models** leave out probes, cancelling and large messages, and are only as large as listed.
