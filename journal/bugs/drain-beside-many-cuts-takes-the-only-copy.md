# Under `--join`, drains beside a cut of most machines can take a checkpoint's only copy

**Found by.** The simulator of launches, in one of 36,000 seeds. It has not been seen on real processes.

**How it shows.** In seed 15582, nine of eleven keepers are cut off for 38 s, while four hosts are drained. A drained host that is then switched off takes the only copy of a piece.

**Cause.** Not traced, and no fix was tried. The seed fails after those from 12000 on, and passes alone, so the simulator also keeps some state from seed to seed.

**Test.** Expected to fail: `tests/reproductions/drain-beside-many-cuts-takes-the-only-copy`, in `make test-open-bugs`.
