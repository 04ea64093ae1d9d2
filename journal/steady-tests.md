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

## The fault tests on a host that stalls

A virtual machine sometimes stands still as a whole. To imitate that, we stopped each test together with all its processes for
0.3 to 0.9 s every 2 to 4 s, on a host with a load of 100 to 300 on 32 cores. We also logged both sides of every comparison again.

- **A cut of 11.5 s was survived** in 4 of the 8 tests that make one. An agent [does not count its own pause](link-redial.md#a-machines-own-pause)
  of 0.4 s or more as a peer's silence, so stalls of 0.6 s in all move the verdict past the end of the cut. We first took this for a
  fault of the runtime. But a machine that sleeps from 9.4 s to 11.6 s cannot know whether the cut ended at 9.5 s or at 11.5 s, and it
  must survive the former. Leaving out less of a short pause would only have moved the threshold, and would have made a sound job likelier to fail.
  So the limit is now [documented](../docs/limits.md), and for a while the tests extended the cut by the time that the host stood still. All 16 runs then passed under harder stalls.
  **We have taken that out again,** because it changed a fault test's timing to suit the runtime. Every fatal cut lasts exactly 11.5 s, and the runtime can still fail these tests on a host that stalls.
- **`many-patterns` missed its 8 s** in 2 of 6 runs. [Polling 10,000 tags](polling-many-patterns.md) succeeds by chance, after about 10,000 round
  trips on average, and on a crowded host each of those waits for a core. The limit thus tested luck and speed. The fault that the scenario was written for
  made the message unreachable in any time, and so is still caught.
- **Process ids come round quickly.** The host has 32,768 of them and used about 400 a second, with bursts of far more. A test that waits 45 s for
  the ids of a dead job to vanish could end up waiting for another test's process. We found this by reading. Shortly afterwards the old
  `cut_while_nothing_is_sent` failed under ASan in just that way: every rank had been told and had finalized, yet one id stayed alive for 45 s. We did not see whose it was.
- **The counts of datagrams follow the load.** The sleeping rank's test allows 100 repeats. It saw 0 at a load of 120, and 92 under ASan at a load of over 200.
  Other tests of shortcuts demand 3,000 steps in 40 s, to show that a step does not wait 20 ms for a repeat. They took 3 to 9 s beside the
  release suite, but one failed under ASan at a load of over 300. All seven of these tests now have the machine to themselves.
- libfabric's test of memory took 107 s for its two jobs beside cold compilers, with a limit of 120 s for each. At a load of over 200 it then missed that
  limit. It was only slow: three such jobs ended after 76 to 125 s, and no message fell back on TCP. Each now gets 400 s.

One failure was of our own making. A machine that should have stayed frozen woke up in 7 runs. When the shell that had started our runs in the background
ended, the kernel sent SIGCONT to its orphaned process group. Start such runs with `setsid`.

These are the narrowest margins that remain. All were measured at a load of 200 to 300, where the suite itself causes about 100 at most.

| Test | Worst seen | Limit |
|---|---|---|
| a recovery goes on without a frozen machine | 4.0 s | 7.5 s |
| ten steps of the collectives, under ASan | 37 s, and once over 60 s when confined to 8 of the crowded cores | 60 s |
| the lateness of the harness at the end of a pause of 9.5 s, without injected stalls | 0.03 s | about 1.1 s |
| overflows in each step of the recorded job | 0.92 | 0.25 |

The simulator and the models use fixed seeds and no clock. A planted bug must draw its complaint among the first 30 failing seeds, and
several workers always run at least those. With one worker, all 38 drew it among the first five. The fuzzers have fixed seeds too, but their runs differ all the same, because two
processes share a corpus and some comparisons involve addresses. So a run can find a real fault that the run before it missed.

## The other tests on a crowded host

We ran the tests outside `fault/`, `libfabric/` and `audit/` about 1,500 times in all three builds, with 4 to 16 at once on four
cores of a host whose load was 100 to 400. Some runs had all their processes stopped for up to 0.5 s at a time. In others we stopped one process
at a time, chosen at random, which is better at finding a sleep that stands in for a condition. No failure was a wrong answer of the runtime.

- **A test with 32 ranks had a rank on every core,** because the host has 32. Its ranks were therefore bound, and spun while they waited, on cores that
  other tests were using. The test of a fenced sender then missed its 8 s in two runs of the whole suite. We first suspected that the collector was waiting for the frozen
  machine after all. But it was just as slow with nobody frozen. At a load of 210, the collection took 0.9 to 1.7 s as it was, 0.4 to 0.8 s with `--bind-to none`,
  and 0.2 to 0.3 s on 31 cores, where waiting ranks sleep. These jobs now get fewer cores than they have ranks. Confining tests to a few cores hides this kind of slowness, so run them unconfined too.
- **The series could pause a machine after the job was over.** It had 0.8 s from the stopwatch's cue to notice it and read all of `/proc`, and missed that in two runs. It also counted the
  reading as part of the pause. Both were faults of the benchmark. A cued round now lasts until the pause has ended.
- **MPICH's `mpiexec` can die of SIGPIPE.** It passes the end of its standard input on to a helper, which is gone if the ranks have ended already. The ranks' message is then lost.
  We first guessed that it had killed the rank for closing its socket, but delaying the rank changed nothing. Delaying `mpiexec` did it once in 119 tries. The launch tests now give it an input that never ends.
- **Open MPI's `mpirun` warns about `setpgid`** when its login command is quicker than itself. A test that demands an empty standard error now ignores that one line.
- **One test spent 97 s of processor time under TSan,** nearly all in computing the expected values through the library, an item at a time. It now takes 19 s.
- Several jobs were taken to hang under a sanitizer, when they ran ten or more times slower than usual. Those limits are now doubled. The release build keeps its own.

Four more were found by reading. A job's machines listen just above the port where they join, which another test might have been given. The crash in the test of a collective
write could come before a slow rank had left `MPI_File_open`. The tests of the report could let the collector start before both senders had sent. And a cut of 17 s left only 2 s
for a job to start, if it was to print the notice that is due after 15 s.

Stopping processes is a poor imitation of a stall for `srun` and `mpirun`, which announce each SIGCONT and pass it on. We ran those under load only.

## What the review put back

[A reviewer](changed-tests.md#changes-to-the-fault-tests-for-a-host-that-stalls) found that several of these changes would hide a runtime that is slow, or
had dropped a case. The loads that prompted them were two to four times what the suite causes. So the old demands are back, and a host that overloaded can fail them.

| Test | Demands again | Can fail a sound runtime if |
|---|---|---|
| every test of a cut that is just too long | that a cut of exactly 11.5 s is fatal | the host stalls for 0.6 s during the cut |
| the audit's `many-patterns` | its message within 8 s | each of about 10,000 round trips waits for a core |
| libfabric's `Pace` | the old pace of the test of memory | each round of reads waits for a core |
| `FrozenSenderWithCores` | the others' messages within 8 s, with ranks that spin | other programs keep those ranks' cores busy |
| `sluice_check_approves_of_a_sound_path` | an exit code of 0 | a rank stands still for 1 s |
| `ClosedJoin` | the notices within a cut of 17 s | a job takes over 2 s to start |
| the series and ScaLAPACK, in the release build | their old guards against hangs | they run several times slower than beside the rest of the suite |

The second to the fifth have the machine to themselves, which adds about 17 s to `make test`.

## What still rests on time

Some tests cannot be freed of time, because the behaviour that they check is defined by it. A process that stood still for
half a second or more at the wrong moment could fail these: the advice tests whose senders block, the limit of five recoveries in a
sustained flood, and the tests that demand that no large message passes through an agent. None failed in these runs.

The status of 1,000 machines must come within 2 s, of which 1.35 s are its own timers. That test has the host to itself, but a stall of over 0.6 s could fail it.
So could one of 0.4 s between the two SIGTERMs that must count as one, which are sent 10 ms apart.

`test_large_messages_go_from_rank_to_rank` is one of the tests that demand that no large message passes through an agent. Between its two messages, its program
waits outside MPI until it has two more TCP sockets, and it once waited for ever in `launch.hydra`. That was
[a race in the runtime](connections.md#a-dial-that-overtook-its-ranks-introduction), which is mended. But a sender that stands still for a second in the middle of a
message loses its connection by design, and nothing then dials again. So the wait now ends after 30 s, and fails the test with the name of the rank.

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

## Two failures of the rigs

**`launch.slurm_arrival` failed once,** when one `slurmd` dropped a launch and never answered again. `srun true`, eight at a time and with nothing of Sluice, killed a `slurmd` 22.05.8 after 3,120, 432 and 344 jobs, and not
in runs of 1,624 and 5,208. With ASan preloaded it showed a double free in `munge_decode`: two threads that check a job's credential share one context. The tests' cluster, which has only loopback, now has `CredType=cred/none`.
Its messages are still authenticated by munge. It then ran 9,264 such jobs without a fault. With ASan still preloaded into `slurmd`, two such runs hung, which we did not look into.

**`fault.collectives.Fatal.machine_killed` once said that a process had outlived its job.** That test runs a reference job just after it has killed a machine, and first lists the processes that are there already. Such a list walks
down the tree, and misses an orphan that moves up meanwhile: 17 times in 400 in a small trial. The killed machine's sweeper is such an orphan, and stays for 40 s since the test never collects its ranks. `run_job` now also
goes by age. The failure's log was not kept, so this cause is inferred and not seen.

**The tests of restarts can starve under ASan,** where a shot of `rtm` takes 29 s of processor time in place of 4. Eight of them on four busy cores all missed their first shot, before any fault. Two of them passed on 16 busy cores. Under a sanitizer
each now reserves four of ctest's processors, and no limit has changed.

## A thousand nodes beside other work

At ad849092, `launch.scale` failed once while four simulators ran on the same host. One of its 1,000 agents stood still for 14.8 s, which ended the job. The test is unchanged.
In the next run of the suite it passed beside the same load, in 34 s where it usually takes 15 to 17. On an idle host, a job of that size took 7 s in each of three runs, and b3f35a8d took 8, 6 and 7 in between.
So the start has not become slower. We later [traced such a failure](bugs/crowded-start-is-taken-for-a-stop.md) to three gaps in how an agent excuses its waits, of which one is open.

## The length of a suspension

`a_suspended_job_gives_its_cause_exactly_once` failed twice at a load of 200, with a true line: "was stopped for 20.2 s". It demanded a figure that begins with 1.
But it continues its some 250 processes 20 ms apart, so its pause of 13 s lasts 18 s for the last job even on an idle host. It now reads the figure, which must lie
between the pause and the time that the test itself took to end it.

## Agents that outlive another launcher

`launch.hydra_silence` failed once with all its assertions met, because two agents were still there when `mpiexec` had exited. Ten more runs at once did not show that.
After a failure, an agent leaves when it finds the launcher's socket closed, and the launcher does not wait for it. We infer that the test looked in between.
The tests under other launchers now give agents 5 s to leave after a failure, and then fail for any process that is left.

## A busy core among busy cores

`a_rank_leaves_a_busy_core_and_tries_it_again` once waited 60 s in vain, beside the rest of the suite at a load of 90. A rank leaves its core after losing it four times within 50 ms.
We infer that with several rivals on each core, every loss lasted too long for that. The test means to make one core busy, so `launch.binding` now has the machine to itself. Its limits are unchanged.
That guess was wrong, or not the whole cause: it failed again on a quiet host, through [a bug](bugs/rank-stays-on-a-busy-core.md).

## Failures whose output was lost

Seven tests had each failed once at a load of 100 or more. We ran them on two cores, most beside twelve busy loops, of which four had sessions of their own.

| Test | Runs | What we found |
|---|---|---|
| `a_forgotten_connection_is_closed…`, 256 KiB short | 120 passed, without the loops | The scene waits for two new TCP sockets, and takes them for its connections. But a lane opens at just that time, as a third socket in 7 of 8 runs. If the lane is among the first two, the next message rightly begins in chunks. The test now runs without lanes, as the other one that counts sockets does. A second form has lanes, and tells them from connections. |
| `congestion.Fatal.cut_too_long` | 2 of 4 failed under ASan, none of 4 without | The job survived its cut of 11.5 s. That is [the stated cost](bugs/starved-agent-kills-job.md) of excusing an agent that has waited a second for a processor; we did not trace the verdict itself. |
| `only_datagrams_pass`, `a_fenced_machine_is_killed` | 1 of 4 each failed under ASan, none of 4 without | The job was too slow to reach its fault in 60 or 120 s. Whenever it got there, the verdict was right. |
| `slurm_restarts`, `slurm_pmix`, `slurm_start` | 3 of each passed | Nothing. |

A run of 1,545 release tests at a load of 130 to 215 failed two others. One was [a bug](bugs/old-news-keeps-a-cut-off-keeper-waiting.md).
In `everything_stopped`, an agent reported one stop of 19.3 s where the test had made two of 9.5 s. So it had no turn in the 0.3 s between them, and they [added up](bugs/faults-with-short-gaps-add-up.md). See [below](#two-stops-that-were-one).

Linux shares the processors among sessions first. The fault tests' agents are all in ctest's session, so beside busy processes with sessions of their own they get very little.
A session for each test would change that, but the idle class of the builds beside them counts only within a session, so we have not tried it.

## Two stops that were one

`stop_twice` stops some processes for 9.5 s, waits for one step of the job, and stops them again. But rank 0 can end a step with what was sent before the first stop. We stopped a job 60 times, and continued all of it but one agent: twice a step ended all the same.
On a crowded host that agent may get no turn before the second stop. It has then stood still for 19 s on end, and is right to end the job. So the test now also waits until each stopped agent has gone to sleep twice, which means a turn in between.

## A test that waits for a timer

`a_long_checkpoint_outlives_a_front_that_is_killed_after_sigterm` allows 120 s for all processes to go, and takes about 107. The ranks are done after 38 s. The rest is the dead front's sweeper, which [keeps the sign for reruns up](bugs/sign-for-reruns-outlasts-a-finished-job.md)
for the grace of 100 s, since this job does not count as finished. That is a timer and no work: the whole test took 108 s at a load of 130 to 170, and passed 4 of 4 runs under ASan at such a load. To fail, a sleeping process would have to wake over 10 s late,
which would fail most fault tests too. The test is unchanged.

## Senders that had not run

`no_sender_starves` demands that five modest senders are served within the first half of about 20,000 messages. It failed once in CI. At a load of 85 it failed 3, 2 and 3 of 150 runs, at `bed7af62`, at 1de659c8 and on the newest code.
In seven traced failures the collector took the local greedy sender's 10,065 messages in 30 to 52 ms, while even the remote greedy one delivered only 20 to 385. So the remote senders had not run. Now, after a quarter of the messages, the collector sleeps
0.5 ms for each while a modest sender is awaited, which gives them at least 2.5 s.

Its reviewer planted two bugs. One always grants to the greedy senders first, and nothing else while a grant runs: both the old test and the new failed every run. The other only takes the lowest waiting sender and not the next in turn, and neither test noticed.

That sleep also hides any starvation that only a fast collector causes. So `starvation_test.cpp` runs the same job, pools and bound on real endpoints in virtual time, where no sender lacks a processor and the collector never slows down.
It takes 0.3, 3 or 500 µs for each result, and the far senders' round trip is 0 or 200 µs. We planted two bugs, and the real-process test passed 3 of 3 runs with each:

| Planted bug | Of the 12 cases in virtual time |
|---|---|
| the turn never moves on from the lowest waiting sender | all fail |
| the modest senders get no grant in the first 100 ms | the 8 with a fast collector fail |

## The fence's tests under ASan need the host

Thirteen of them take six minutes of processor time, and `ctest` starts about eight at once. Beside other work that kept the load at 100 to 360, eight missed their deadlines in one run, and seven in another.
Once most of that work had ended, all passed twice, as did those of `1de659c8` in turn with them, with the same processor time. We changed nothing.

## Long cuts that heal, under ASan

In one run of all the checks, `inward_cut_too_long` and `cut_while_nothing_is_sent` both outlived their cuts of 11.5 s under ASan. They had started within seconds of each other, among some 25 other jobs of 24 ranks.
An agent that [waits a second for a processor](bugs/starved-agent-kills-job.md) is excused, and so is [a cut that heals beside another fault](bugs/healed-cut-is-survived.md). We infer that this was the cause, since the verdicts were not traced.

With 16 such jobs on 16 cores, all passed, on the final code and on `1de659c8` alike. With 16 on 6 cores most never reached their fault, and one job of each version outlived its cut. So it predates the latest fixes.
Nine tests of faults that heal after 11.5 s now run beside few others, in a phase of their own. Their faults, limits and workloads are unchanged. They no longer meet a crowded host, where the two open bugs remain.
The three `stopped_too_long` tests of `fault.processes.Fatal` passed in that run, and still run in the crowd.

## A cut beside a starved agent

The crowd tested those cuts beside waits for a processor, but only by chance. So we forced one wait beside one cut in 4,752 jobs of 20 machines in virtual time: cuts of 9.5 and 11.5 s, of the root, an inner machine and a leaf, with and without datagrams,
and waits of 0.3, 0.9, 1.2 and 3 s that began at each half second from 4 s before the cut. No cut of 9.5 s ended a job. A cut of 11.5 s was survived in just these cases:

| Who waits | For | When |
|---|---|---|
| the machine that is cut off | 1.2 s or more | so that the wait ends in the cut's last 5 s, or spans its end |
| the parent of a leaf that is cut off, or every machine | 0.9 s or more | anywhere within the cut |
| either end | 1.2 s or more | across the cut's beginning |
| a leaf that is cut off, without datagrams | 0.3 s or more | across the cut's end |

So the inference above was right in kind, and the cause is wider than we thought: a leaf's cut has only its parent for a judge, and that leaves its own pauses out.

| Way | Why not, or why |
|---|---|
| put the nine back into the crowd | they would fail by chance, on a bug that is known |
| count a wait against the peer if nothing came from it before, during or after | not built. It would end the first row, and part of the second. But a machine whose short cut a wait has drawn out then loses its excuse, and a healthy job could end, to end one whose results are right |
| **force both sides of the line** | `LinkVerdict.*Processor*` demands the right verdict while every agent is starved for 0.3 s of each 0.5 s, and beside waits of 3 s outside the table. `an_agent_waits_for_a_processor_during_its_long_cut` starves a real agent under a quota, and is an expected failure of [the open bug](bugs/healed-cut-is-survived.md) |

The first unit test fails if pauses count from 0.2 s, and the second if an excuse lasts 15 s. The third, of a short cut and a wait that add up, was never seen to fail: it passes even if peers ignore the excuse, as does the older test of that flag. So deleting the flag is worth a try. Its reviewer added cuts in one direction beside the short waits. The workloads of the nine meet no forced wait.

So the nine also run in the crowd again, in `tests/fault/test_crowded.py`, with their first workloads and counts of processors, and under ASan too. There they carry the open bug's mark: a job that outlives its fault is the
expected failure, and any other failure counts. Beside few others they still demand the error.

## A search with held threads

A run of CI failed in the release tests, and its log did not name the test. The same code passed two whole runs here. We guessed at the newest tests, those of the controller and the checkpoints, and ran them 1,500 times with no failure. **The guess was wrong:** the three tests that we did catch were elsewhere, and two of them were old.

Repeating alone finds a race only as often as the host's scheduler does. So a tracer held each thread of a test for about 60 ms at random, for 15% of its time, and the short tests ran most often, since a run's risk hardly grows with its sleeps. The host's load was 50 to 190.

| Tests | Runs | Failed | Cause | After the mend |
|---|---|---|---|---|
| the fence's `Blame` of a silent child | 10, with no holds | 3 | [A fault that came with the tally](bugs/rack-cut-blames-a-sound-machine.md) | 0 of 12 with holds, under which 8 of 40 had failed |
| `programs.Survey` | 100 of its job, with no holds | 9 | It spoils the tenth receive. A stall of 2.5 ms in the first timed turn leaves a row only nine | 0 of 100 |
| `SharedReading.ARankThatDoesNotRead*` | about 4,500 | 3 | Exactly one burst was copied. We infer that reads had been lent while the landing area was full | 0 of 5,000, which proves little |
| `a_pipe_that_has_been_read_prevents_the_restart` | about 10 | 1 | Under `--join`, a rank that died before its keeper had seen the pipe ended the job with no word of the pipe | a new test forces that order |
| checkpoints | 754 | 0 | | |
| drains, stops and evictions | 250 | 0 | | |
| leases | 139 | 0 | | |
| `other_users_cannot_reach_shared_memory` | 141 | 0 | | |
| the links' verdict, and its open bugs | 224 | 0 | | |
| `who_asked` | 397 | 1, with holds | `scancel`'s SIGTERM reached no process. Unknown; 40 runs without holds passed | |
| `frozen_in_write_shared` | 49 | 1, with holds | In 120 s it never caught its rank with the lock. Unknown; 40 runs without holds passed | |
| `a_row_of_sends_arrives_while_its_sender_computes` | 61 | 6, with holds | A lane closes after 60 ms without progress, by design. 51 runs without holds passed | |
| all others of `launch/`, `fault/` and `status/` | about 3,500 | 0 | | |

Which of the first three failed in CI cannot be known. The first two are the likely ones, by their rates.

**A tracer has effects of its own,** and we took each for a find at first. It interrupts `sigwaitinfo` and core dumps, wakes a process that a test has stopped or that has lost its wake-up, and makes sshd's sandbox kill it.

## Found by the whole run afterwards

`the_only_machine_is_lost` failed in 12 of 300 runs, in under a second each. Its fault injector wiped a disk in one pass, which gave up when the library's sweeper had just removed a file. It is as likely a cause of the unnamed failure as the two above.
Since that log had kept only its end, `.ci/run` now closes with the names of the failed tests and their last lines.

## Naps after system calls

A tracer that holds threads at random times mostly finds them asleep, and so only delays their waking. But a crowded host takes the processor away at the worst place: just after a call that has woken
another process. So we preloaded a library into every process of a test. After one in 4 to 150 calls of `fork`, `kill`, `write`, `send`, `connect`, `waitpid` and the like, it sleeps for 0.5 to 128 ms, and for at most a fifth of a thread's time.
Such a run also had all 32 cores in its mask, since Sluice chooses its paths by their number. The host's load was 50 to 200.

| Runs of `fault/`, `launch/` and `status/` | How many | Failed, apart from the tool's own effects |
|---|---|---|
| release, no naps | 1,300 | 0 |
| ASan, no naps | 800 | 0 |
| TSan, no naps | 110 | 0 |
| with naps, before the mends | 3,500 | 8 |
| with naps, after them | 2,700 | 0 |
| with rarer naps of up to 0.5 s, after them | 440 | 0 |

| Test | Cause | Mend |
|---|---|---|
| `a_kept_signal_waits_until_the_program_is_ready_for_it`, twice | [A race in the launcher](bugs/kept-signal-kills-the-next-attempt.md). The second failure's log does not show its cause | in the launcher |
| `that_bound_is_for_both_ports_of_a_running_job` | It counted sockets between an accept and the drop that makes room for it | it waits for that turn's end |
| `a_machine_that_has_lost_power_gives_up_its_seat` | We infer that the guest needed over the second that it was given to take its seat, and was cut off with a reply on its way | it waits for the seat |
| `a_row_of_sends_arrives_while_its_sender_computes` | Lanes close when they stand still. It failed 15 of 15 further runs with naps, and none of 40 without | it has the machine to itself |
| `an_mpi_program_that_outlives_its_rank_cannot_fail_unnoticed` | It assumed an order | the order is forced |
| `any_placement_gives_the_same_bits` under Open MPI | `mpirun`'s own login shell outlived it, in a trial that looked at `/proc` sooner | that shell is overlooked |
| `a_pause_of_the_whole_job_does_not_count_as_refusals` | **Unknown.** Rank 0 died of SIGKILL after 0.5 s, before any fault. 40 further runs passed | none |

For that last one we suspected a signal to a process id that had passed to another test, since the host's ids come round in 40 s. So the library also logged each signal to a process outside its test. There was none in over 3,000 runs.
Slurm's and Open MPI's daemons do signal groups and processes that have gone, and other work ran on the host, so the suspicion stands.

**The tool's own effects.** Its first version stood in for `_exit`, which [hides a late plugin's exit](bugs/all-ranks-vanish-with-0.md) and failed `slurm_ending` twice. And the tests that run `rtm` are simply too slow with it. The runs after the mends leave out those, and the row of sends.

**The harness was slow itself.** We logged the time of every wait and every look at `/proc`. To tell other tests' processes, a test's first poll parsed the whole status of each of 2,000, and of all its ancestors: 0.42 s of processor time, and up to 5 s on the loaded host.
That is longer than several tests have to place a fault. It now takes 0.06 s. We left the look in `tearDown` as it is, since a quicker one would be a stricter test of other people's launchers.

The narrowest margins that remain are timers, whose time hardly moves with the load:

| Test | Seen | Limit |
|---|---|---|
| `a_short_pause_of_such_a_rank_fits_into_the_30_s` | 28.1 s | 30 s |
| two losses before the links are up, in `launch.interfaces` | 26.8 to 27.3 s | 30 s |
| `a_rerun_does_not_wait_behind_the_srun_of_a_killed_front` | 39.9 to 40.3 s, and 42.6 s with naps | 45 s |

## A banner, and what else a slowed host showed

A run of CI failed because MPICH's `mpiexec` printed its "BAD TERMINATION" banner into an output that had to be empty. With naps, that took a few dozen runs to see again. Its source and a trace gave the two conditions:

- Its proxy sees the rank's PMI socket close while the rank's output is still open. It then overwrites the rank's status with a bare 1, which reads as a death by a signal.
- `mpiexec` reads our abort after the proxy has sent that status, but before the proxy has exited.

We guessed four times at how to force it, and got the banner in at most one run of six: stopping `mpiexec` is not enough, nor is a filter behind the rank, nor are both. The test now also holds the proxy's output open, and gets it in 8 runs of 8.
The harness leaves exactly that banner out of every run's output, so no test of `launch/` can trip on it. All that the program or Sluice prints still counts.

We then ran the tests of `launch/` and `status/` at random, the short and the new ones most often, at a load of 20 to 60: about 8,000 runs of the release build, over half with naps, and 1,000 under ASan.

| Test | Failed | Cause | Mend |
|---|---|---|---|
| `one_commit_serves_all_notices` | 2 of 60, also without naps | [a race in the commit](bugs/slow-ranks-commit-ignores-the-drains.md) | in the library; a new test forces it |
| `a_batch_job_is_not_taken_for_the_step_that_submitted_it` | once, with naps | [a wrong guess under `hidepid`](bugs/hidden-batch-job-is-taken-for-its-own-step.md) | in the launcher; a new test forces it |
| `another_shot_does_not_take_a_frozen_jobs_place` | 1 of 8, with naps | [a late sweep](bugs/late-sweep-kills-the-next-attempt.md) | in the launcher; a new test forces it |
| `a_preempted_job_without_a_step_is_left_for_slurm_to_requeue` | 11 of 60 with naps | [a state of Slurm's that we had overlooked](bugs/preemption-is-missed-while-slurm-signals.md) | in the launcher; a new test forces it |
| `a_second_sigterm_kills_only_that_machine` | 1 of 3, without naps | We infer that the SIGTERM came before the rank had acted on its SIGSTOP, and so was taken first | it waits for the stop, as does a like test of commits: 0 of 24 |
| `nor_is_one_before_init` | once, with naps | After an abort, `mpiexec` exits before its proxy has ended the job, and the test found that proxy | every test in which `mpiexec` has failed gives its processes 5 s |
| `a_pipe_that_is_refused_only_after_a_loss_is_still_named` | 15 of 550 with naps | Rank 0 died before its neighbour had started, so nobody held the attempt open. We first blamed the launcher's late look at the pipe, and a fix for that changed nothing | rank 0 waits for its neighbour: 0 of 200 |
| `and_spares_a_rank_that_reads_the_terminal` | once, with naps | `salloc` starts its shell before it gives it the terminal, and a quick `bash` stops itself for good. A pause after `salloc`'s `fork` hung its twin too | the shell waits for the terminal, and both pass with that pause |
| `launch.slurm_pmix`, "Munge decode failed" | once, in an earlier run | For an ordinary user's step, `slurmstepd` 22.05 changes its user while its PMIx thread is sending. Munge then refuses a message that was sealed for the other user. With pauses there, 8 of 60 launches failed, 6 of them by hanging | the tests' cluster has `auth/none`, in a network of its own: 0 of 60 |

**Not explained.** `fault.hosted.UnderHydra.collector_killed` failed once in an earlier run: `mpiexec` found a proxy's connection closed and gave up, and one rank was killed before it had seen its error. 360 runs of it and its twin passed, most with naps, and 240 or so with
extra naps inside `mpiexec` and its proxies, whose own errors we logged. There were none.

**A lead for the stray SIGKILL.** MPICH's proxy signals the groups of ranks that it has collected already. And in an abort that crosses a full second, `mpiexec` 4.0 can read an id from beyond the end of its list, and kill that group. Either could hit another test.
We logged their lookups in the runs with naps, and saw neither. A PID namespace for each test would rule both out; we have not tried that.
