# Under `--join`, a stopped job can be resumed by a keeper that was out of reach

**Found by.** The simulator of launches, in about 1 of 15,000 seeds with checkpoints, such as 21605 after those from 18000 on.

**How it shows.** `sluice stop` succeeds. A keeper that has heard nothing of it then starts an attempt, with machines whose command has been run again.

**What was tried.** [The stop is confirmed later](stop-is-confirmed-before-it-reaches-the-ranks.md), which left this. The simulator's check then excused it. An independent tester called that weaker, and the excuse is gone.

**Test.** Expected to fail: `tests/reproductions/stop-is-forgotten-by-a-keeper-that-was-away`, in `make test-open-bugs`.
