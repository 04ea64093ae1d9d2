# A test of silent processes under MPICH's `mpiexec` failed once, and nobody knows why

**Found by.** The suite, before `bed7af62`, [on a crowded host](../time-of-the-tests.md).

**How it showed.** `launch.hydra_silence` failed. Its output was lost, so we do not know which of its tests that was, or what it saw.

**Cause.** Not known. Its one later failure was [the rig's](../steady-tests.md#agents-that-outlive-another-launcher), and is mended. But nothing shows that the first was the same, so a second reader rejected "no bug".

**Still open,** since we cannot make it happen again. At loads of 90 to 200 on 32 cores, it passed 10 runs at `bed7af62` and 10 at 1de659c8. It also passed once on two cores beside twelve busy loops.
`launch.hydra_silence` itself has no mark, so a failure there still fails the suite.

**Test.** `test_the_tests_of_silence_pass_beside_busy_loops` in `tests/launch/under_mpiexec/long_crowded_silence.py` (only in `make test-verdict`) is that last trial. It is marked as expected to fail, but has never shown the bug.
