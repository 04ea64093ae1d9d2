# A host that was one commit ahead got no seat, though the commit before was whole only with it

**Found by.** The simulator of launches, in seeds 648813 and 941871 under `--join`.

**How it showed.** A commit was cut short, and later a disk was lost. The restore called the confirmed checkpoint lost, while an idle host had the missing pieces.

**Cause.** A keeper tells only of its newest commit. So no checkpoint looked whole, and the controller changed no seat.

**Fix.** If none looks whole, each host with pieces of that job takes the seat of one that has none.

**Test.** `ASpareThatIsOneCommitAheadGetsASeatForTheOneBefore` in `tests/unit/protocol/job/simulated_launch_test.cpp`.
