# When Slurm's time limit moved, no checkpoint fell due before the true one

**Found by.** An independent tester.

**How it showed.** After an extension or a suspension the last checkpoint came at the old limit. From then on every commit counted as the last, and waited for the shared folder.

**Cause.** The limit was read once, and could be answered once.

**Fix.** Rank 0 asks again every 5 to 30 s. A limit that has moved is a new one, and one that has passed counts only until a commit has answered it. See [the design](../announced-ends.md).

**Test.** `launch.announced_ends.Limits.only_the_commits_before_slurms_latest_limit_are_the_last`.
