# A rank that computes for long between its calls stays on a busy core

**Found by.** An independent tester of the fix of [rank-stays-on-a-busy-core](rank-stays-on-a-busy-core.md), which left this gap.

**How it shows.** With a busy loop on its core and steps of 100 or 200 ms, a rank had not left after 3 s, in 6 of 6 runs. With steps of up to 2 ms it left at once. It costs only speed.

**Cause.** By reading: a rank looks at what it has lost only when it waits, and the last one to reach a collective need not wait. And time in which it has slept even once counts for nothing.

**Still open.** No fix was tried. The rank would have to look in every call, on the path of each message, or another thread would have to move it. `--bind-to none` avoids it.

**Test.** Expected to fail: `test_a_rank_that_computes_for_long_leaves_a_busy_core` in `tests/launch/options/test_binding.py`.
