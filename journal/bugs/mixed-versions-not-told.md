# A machine with another version was called missing

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** A machine with `1c29f27` and one with a later build both waited out the join, and no line spoke of versions.

**Cause.** Neither could read the other's application, and every build called itself 0.1.0 in any case.

**Fix.** A guest first sends its version alone, in a form that `1c29f27` can read too. Missing fields are no error, and the version includes
[the build's id](package-replaced-mixes-builds.md).

**Test.** `Join.TheVersionNamesTheBuild`, `Join.AnApplicationWithOtherFieldsStillGivesItsVersion` and `Join.AGuestsFirstMessageGivesItsVersion`.

**Cost.** The join's first message has changed.

**Review.** The reproduction passes. Under MPICH's mpiexec, two hosts whose builds differed only in their id named both versions, either way round.
With `1c29f27` on one host the job failed at once, but the line spoke only of a key that the launcher lacked. It now asks about versions too. srun was not tried.

Another reviewer undid the fix. The first test then failed for want of the id, and the second on a missing field. No other test of `Join` or `launch.series` needed the guest's first
message, so that reviewer wrote the third, which fails without it.
