# A commit that had begun before a drain moved no copies off the leaving hosts

**Found by.** The developers, when `one_commit_serves_all_notices` failed once in about 70 runs.

**How it showed.** Three hosts were drained side by side while one rank was slow. The ranks committed and ended, but two of the drains went on waiting until the next attempt had restored.
Nothing was lost, but hosts with a short notice would have run out of time.

**Cause.** The other ranks had cast their ballots for that commit before the first notice. The slow rank cast its own after the drain's SIGTERM. So the vote said that this was the last commit, and that no machine was leaving.

**Fix.** A commit asks afresh which machines are leaving whenever the vote says that the job stops.

**Test.** `so_does_one_that_has_begun` in `tests/launch/checkpoints/test_only_copy.py` stops a rank just before its commit. Without the fix its drains hang.
