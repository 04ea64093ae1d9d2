# A harmless cut shortly before another machine's loss got the wrong machine named, and replaced

**Found by.** An independent tester of jobs under load.

**How it showed.** Under `--join --restarts`, machine 0 was cut off for 9.5 s, and 5 s later machine 1 for 13 s. The report named machine 0 as lost. After two such rounds a spare took its place.

**Cause.** [The sides of a healed cut](restarts-at-the-edges.md) were read from all absences of the last 20 s. The first cut had made every other keeper absent, so there seemed to be no sides.

**Fix.** A fatal silence begins at least the silence limit before its failure, so an absence that was over by then does not count. A front had the same mistake.

**Test.** `Regrouping.AnEarlierShortCutDoesNotHideWhoWasCutOff` in `tests/unit/protocol/job/regrouping_test.cpp`, and the same for a front in `front_blame_test.cpp` beside it.

**Cost.** None.
