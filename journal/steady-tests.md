# Tests that must pass every time

## The problem

A run of the whole suite failed on a sound runtime. The HDF5 test demanded an overflow of a 16 KiB pool, and there was none.
Its pieces of a chunk had about 4 KiB each, so the pool overflowed only if enough of them arrived before their receiver
took the first. That nearly always happened. Any other test that asserts an overflow, a fence or a path could have the same flaw.

## How we looked

We read every such assertion and asked whether the program forces the condition. We also logged both sides of every
comparison that the Python tests make, and ran the suites on a host with a load of 45 to 100 on 32 cores, partly confined to
4 to 6 cores with 3 to 10 tests at once.

The logged margins were less use than we expected. A count of one overflow looks suspect, but is the normal figure for a
forced one, since one episode lasts as long as the pool stays full. Only reading the program tells the two apart.

## Ways to force an overflow

| Way | Why it is certain | Used by |
|---|---|---|
| a marker behind the messages, which is received first | a channel keeps its order, so all that went before was unexpected | most of our own programs; now also the launch tests, the advice tests and the audit's `stutter` |
| a probe for an eager message that is larger than the pool | no receive is posted, and the message cannot be stored | HDF5, which probes by itself; NetPIPE, ScaLAPACK and BLACS, through a preloaded `MPI_Recv` |
| the collector sends itself more than its pool holds | no other process has a part in it | the main job, and the imaging example, which always did |

A longer sleep in the receiver was the obvious alternative. It only lowers the chance, and costs time in every run.

## What else was found

- **A fault in the runtime.** Under TSan on 4 crowded cores, a test in which the program closes the library's descriptors failed 37 times
  in 40. It had passed on a quiet host. While it looked for a free number, the library put a new socket for a moment
  under a number that another of its parts still owned. What TSan reported was harmless, because the watchdog has a descriptor
  table of its own. But the other threads share one, and could have used that socket by mistake. The search now skips
  owned numbers, and the test passed 36 times in 36.
- **A second fault in the runtime.** A program that sends from an exit handler crashed in 59 runs of 599 with 24 jobs at once on 4 cores, and in none of 200
  with 10 at once. The progress thread first used OpenSSL after OpenSSL's own exit handler had run. It is now told to register none, and 588 runs passed.
- Under TSan and load, the test of the limit on connections failed 20 times in 27, because it looked at the library's sockets with
  `fstat` while the progress thread closed idle ones. It now looks at them by name, and 20 runs passed.
- Our own first marker for the advice tests was wrong, and deadlocked in 3 runs of 6 under load. We had assumed that nonblocking sends
  may fill the whole send limit, but they are copied only up to a quarter of it.
- The status tests froze a machine as soon as rank 0 had left the first barrier, and so could trap other ranks in it.
- The fence tests held the union of both roots' fences to the limit of one decision.
- Two tests that ran at once could choose the same port.

The last three of these were found by reading, and were never seen to fail.

## Idle time beside compilers

The next run of the whole suite failed too. The two tests that hold an idle agent to 1% of a core measured 1.09% and 1.08%.
We had only ever rehearsed with a warm compiler cache. With a cold one, the sanitizers' builds run beside the tests for minutes,
and we then saw 0.97% and 1.21% ourselves. Beside other tests alone, at a load of 100, the figures were 0.19% to 0.34%.
An idle agent wakes 35 times a second, so its processor time is mostly the price of a wake-up on a virtual machine.

- We could wake less often. Twenty of the wake-ups belong to the timer that proves a freeze. But a slower timer proves fewer freezes, and
  that would make the recovery's figures worse for the sake of a test.
- We could raise the limit, which would give up the promise that the tests are there for.
- **We moved the tests** among those that have the machine to themselves, before any compiler starts. Their limit and their workload are unchanged.

## What still rests on time

Some tests cannot be freed of time, because the behaviour that they check is defined by it. A process that stood still for
half a second or more at the wrong moment could fail these: the advice tests whose senders block, the limit of five recoveries in a
sustained flood, and the tests that demand that no large message passes through an agent. None failed in these runs.

## The length of `make test`

It took 11 minutes with a warm compiler cache and 15 with a cold one. A model of ctest's scheduler, fed with each test's measured
time, gave 264, 160 and 134 s for the three suites, where the real run took 252, 157 and 151 s. It showed that a better order
alone would gain only 5 to 20 s in each. The suites were bound by the processors that tests had asked for, while on average half of
the cores were idle.

So the launch suites, which use less than half a core each, now ask for one processor instead of two. The audit asks for four instead
of six, and uses about two. Long tests start first. The two sanitizers' builds and the linters, which take 90 s with a warm
cache and several minutes with a cold one, run beside the release tests in the kernel's idle class. The tests that need the
whole machine run before that begins. The model now gives 220, 141 and 116 s, which is 8 minutes before the first build.

We did not run more tests at once than there are cores. That would gain more, but it would load the tests that have time limits.
