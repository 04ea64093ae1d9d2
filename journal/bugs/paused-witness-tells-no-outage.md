# Cuts of two racks still added up if their witnesses paused

**Found by.** A tester who tried to break the fix of [cuts-of-two-racks-add-up](cuts-of-two-racks-add-up.md).

**How it showed.** Two racks were cut off in turn for 9.3 s. If both ends of the only link that met one cut stopped for 0.7 s during it, the job ended, in 9 of 9 runs.

**Cause.** A link told of no outage after any pause of its own machine.

**Fix.** It tells of one if it was awake for 1.5 s of the silence. A pause at the very end may have outlasted the cut, so it does not make the outage too long to tell.

**Test.** `LinkVerdict.AWitnessThatPausesStillTellsOfACutButNotOfItsPause`.
