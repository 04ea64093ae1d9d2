# After the last spare's loss, a notice's commit was not shared

**Found by.** A reading of the design's notes.

**How it showed.** The job ended with 75, and its rerun on other disks went back from step 354 to 169.

**Cause.** The desk had the number of spares as the attempt began.

**Fix.** The keeper posts each change.

**Test.** `tests/launch/checkpoints/test_desk.py`.
