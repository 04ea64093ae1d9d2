# The time of `make test`

**The problem.** `make test` took 23.4 and 27.0 minutes in two runs on 32 cores with a warm compiler cache, and must take under 20. No test
may be dropped or weakened, and none may become flaky through load.

## Where the time went

We fed each test's time from those two logs to a model of ctest's scheduler. It gave each of the six suites' times to within 3 s. Each suite
was bound by the processors that its tests *ask for*: a perfect order would have gained only 8 to 45 s.

| Seconds of the whole machine, in the quicker run | Release | ASan | TSan |
|---|---|---|---|
| all tests | 571 | 607 | 166 |
| those that need the machine to themselves | 111 | 38 | |
| those that wait for a silence limit or a launcher | 205 | 141 | 13 |
| 21 tests of restarts, most with `rtm` | 33 | 258 | |
| 47 planted bugs | 50 | | |

## What we changed

| Change | Why it loses nothing | Gain by itself |
|---|---|---|
| The waiting tests run in a second ctest, beside the rest | Each held one of 32 places, and used 0.02 to 0.3 of a core in most groups. The other ctest gives up 4 places for them, so no more cores are in use than were asked for before. In the release build it gives up 8, because Slurm's daemons race on a crowded host. | about 250 s |
| Under a sanitizer, the tests of restarts use an `rtm` whose stencil is not sanitized | The library and the rest of `rtm` are sanitized as before, and one test keeps the sanitized stencil. A shot costs 4 s of processor time and not 29. | about 190 s |
| A planted bug's run ends once it has been caught | It went on until 30 seeds had failed, although the first right complaint decides the test. All but three now take under 2 s. | about 40 s |

These figures are **the model's**, since the machine was shared and no whole run could be timed. It assumes that the other tests take as long as they did.

| Seconds, from the quicker and the slower log | Before, measured | After, modelled |
|---|---|---|
| release | 608, 675 | 399, 464 |
| ASan | 613, 728 | 342, 412 |
| TSan | 183, 219 | 186, 229 |
| **all, in minutes** | **23.4, 27.0** | **15.5, 18.4** |
| `make test-quick`, without its build | | 114, 149, as before |

**A cold compiler cache** adds an estimated 3 to 5 minutes. From every 45th file, on a busy host, the builds cost 2,500 s of processor time for release, 6,000 for ASan and 2,800 for TSan, and
clang-tidy 2,000. Only the first runs alone. The others take what the release tests leave idle, which covers about a third of them.

## What we did not do

- **Count processors in quarters,** with `-j 128` in one ctest. Everyone's `ctest -j 8` would then run two tests at a time.
- **Run ASan's tests beside the last builds.** That would gain about 90 s with a cold cache only, and those tests have the narrowest margins.
- **Share the restarts' reference image** through a fixture. With the quick stencil it would gain under 20 s.
- **Shorten the longest waiting test.** `launch.slurm_arrival` takes 236 s, which is still less than the other ctest needs.

## A failure that load can cause

At a load of 110, `launch.slurm_allocation` failed once because `srun` said "step creation temporarily disabled, retrying" between two steps, and the test demands an empty
standard error. The job was right. We take it that Slurm's controller had not yet heard of the first step's end. The test is unchanged.

`sluice run` now drops that line, and the "Step created" that follows it. We first held them back until a start had taken 15 s, so that a long wait would still be explained. But Slurm 22.05's `srun` said nothing in
60 s of waiting, and printed both lines when a wait of 1 s was over. So the front tells of a long wait itself. Two tests in `launch.slurm_allocation` hold the nodes with another step, and both failed before.

## The new schedule in practice

At a8a9447f, beside the last check and at a load of 80 to 250, the tests that share the machine took 9 minutes in release, with both other builds beside them. All of ASan's took 10, and TSan's 4.3. The release tests
that need the whole machine took 2.5. That is about 26 minutes without the linter, so the aim of 20 is not shown; we had no idle host for it.

**We took the second ctest (1d3bba1c) out again.** In two runs on that host, four of its tests failed that had always passed: `launch.hydra_silence`, and three of `fault.fence.OnTheNetwork` that ask who is blamed for a stall.
In two of those, under ASan, sound machines had themselves stalled for 106 and 573 ms. Other work caused much of that load, so the schedule is not proven guilty. But the single ctest has passed whole beside such work,
and this one never did. The quicker `rtm` and planted bugs stay.

## Where it stands

These are two whole runs of the CI with the code of 2ac3aca9, in fresh clones with a warm compiler cache. Both passed. The endurance run shared four of the 32 cores, and the first also had the simulator beside it at a low priority.

| Seconds | whole machine | other release tests | ASan | TSan | all, in minutes |
|---|---|---|---|---|---|
| first | 142 | 527 | 529 | 222 | 23.7 |
| second | 133 | 492 | 503 | 204 | 22.2 |

**So the aim of 20 minutes is missed.** What stops it is the places that waiting tests hold, and the second ctest that freed them never passed. `make test-quick` took 146 s, against an aim of 180.

## The whole of `.ci/run`

**The problem.** With 1,570 release tests and no compiler cache, it took 52.4 minutes on 32 cores, and must take under 50. That run's log was not kept.
So we timed about 1,270 of the release tests on a crowded host. They took 21,000 s, and only 6,100 s of processor time, so most cores are idle while they run.

| Change | Gain by itself |
|---|---|
| The builds for the newest GCC, ARM and the fuzzers join those that run beside the release tests | Up to the 5 minutes that they take, as far as cores are idle |
| `test-mpifort` and the fuzzers run beside the tests of MPICH 5, which wait | On a crowded host these took 224, 129 and 118 s, and only the longest now counts |
| The simulator and two other long, wide tests start first | The 140 s for which `sim` ran at the end, nearly alone |
| A wait reads only its own test's processes, and not all of `/proc` every 20 ms | Not measured |

**A wrong guess.** A higher `COST` alone left the simulator last. ctest begins with the tests that others depend on, and after those it never has eight places free at once. So a short test now depends on the long ones.

**Not done.** More tests at once would gain nothing, since the builds beside them now take longer than they do. Starting ASan's tests before those builds end would gain a few minutes, but those tests have the narrowest margins.

**Where it stands.** In a fresh clone, on a host that others kept at a load of 60 to 130, the release tests took 196 s for those that need the whole machine, and 772 s for the other 1,571. All passed.
The builds and the linter, which got little of that host, ended 9 minutes later. We had no idle host for a whole run.

## Towards 30 minutes

**The problem.** `.ci/run` took 38 to 52 minutes, and its first failing phase hid all later ones. A release build alone costs 51 minutes of processor time, which is 127 s on 32 cores.

| Change | Gain by itself |
|---|---|
| ccache is installed, and hashes no path of the checkout | A release build in a second checkout takes 13 s with 8 jobs, and not 127 with 32. The first build after a change to a common header gains nothing |
| Three release tests run for two cores | Not measured by itself. The launcher's 468 tests held 391 s of all 32 places, in a phase of 870 s, and nearly all of that asleep |
| Every phase runs, and the end lists them with their times | None in time; one run shows every failure |
| `make test-quick` also runs 2,000 seeds, and the C++ linters on what has changed | None; it is the gate between merges |

**Wrong guesses.**

- *Precompiled headers.* With fmt, JSON and the standard library precompiled, four files of `launch/` took 11.9, 8.5, 2.1 and 10.5 s, against 12.7, 9.6, 2.4 and 9.3. Most of their time goes
  into instantiating and optimising templates. That is not worth a file of 118 MB for each build, which clang-tidy cannot read.
- *Two release tests for each core.* The phase took 646 s at a load of 130 to 210 from other work, against 870 s with one at a load of 100 to 150. But all 100 resets of `fault.large_messages.OnlyDelay.resets` then missed
  the messages that they should hit: its steps took 225 ms and not 45. At a lower load it lost 16 and 23 connections, and `1a9e84fc` 16 and 18. The test is unchanged, and still leaves that to chance.

**Where it stands.** A whole run of `4ac9f223` in a fresh clone, on an idle host with a mostly warm cache, passed in 33.5 minutes. **So the aim of 30 is missed.**

| Phase | release, whole machine | other release | ASan, whole machine | other ASan | TSan | newest GCC | ARM |
|---|---|---|---|---|---|---|---|
| Seconds | 191 | 501 | 123 | 593 | 250 | 81 | 227 |

**Left to try.** ARM and the newest GCC could run beside TSan's tests. fmt's header-only form costs each file of `launch/` 1.4 to 3.5 s, but compiling it once needs a list of instantiations that differs between its versions. Under ASan the launcher's tests hold
375 s of all places too; more at once is not safe there while three tests of `fault.fence` fail on a crowded host, as they did again at loads of 180 and more.
