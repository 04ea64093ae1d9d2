# A finished job's copy on a drained host blocked the next job

**Found by.** An independent tester of the checkpoints.

**How it showed.** The next job of that command was dealt the host, and was refused because of an earlier run.

**Cause.** A drained machine leaves before anybody knows how the job ends.

**Fix.** It marks its shelf as left. A checkpoint that only such shelves know is resumed if that was asked for and can be done. Otherwise the job says
that it starts from nothing, and keeps the files unless it needs their room. A host that was lost leaves no such mark.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `Drained`.
