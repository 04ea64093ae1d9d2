# A path that never opens is noticed only at the join's timeout

**Found by.** The developers, who had written it down as a limit. An independent tester showed it on the running system.

**How it showed.** The path between two of three machines was dead from the start, and all ranks waited in `MPI_Init`. The error came after 60 s. With 512 machines that timeout is 188 s.

**Cause.** Until `--join-timeout`, such a path looks like one that [a cold network](../../docs/links.md#while-a-job-starts) is slow to open.
[The loss of machine 0](machine-zero-lost-in-the-join.md) and [its lack of descriptors](few-descriptors-hide-a-loss-in-the-start.md) have their own entries.

**Still open. A fix was built and undone.** It guessed that a cold network shows itself by other slow paths. Unless some link had taken over 0.5 s to come up, a path got 29 s from its first dial.
That told of the dead path in time, and passed the simulator. But a tester had it end starts that had succeeded before: one whose paths all took 35 s, one with a path of 23 s and a short cut,
and one like [the real start of 41 s](../cold-start.md#on-the-real-network). For its first 30 s, a path that opens after 41 s looks just like a dead one, so no rule can both await it and tell in time.

**Test.** `EvenlyColdStart.PathsThatAllTakeFortySecondsAreAwaited` fails with that fix.
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_path_is_dead_from_the_start`.
