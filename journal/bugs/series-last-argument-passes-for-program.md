# A program whose last argument ended in another program's name joined that program's job

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** A series ran `./migrate` and then `./stack results/migrate`. Machine 0's first launch failed, and its second joined the
others' first. The sum was wrong, and all exited with 0.

**Cause.** Two allowances added up. `./stack` passed for a wrapper, and `results/migrate` for the same program in another folder.

**Fix.** The second allowance went with [series-in-folders-mixes](series-in-folders-mixes.md). `./stack ./migrate`, which ends in the
other's whole command word for word, still passed for a wrapper until [that allowance went too](series-command-passes-for-wrapper.md).

**Test.** `SameLaunch.AnArgumentThatEndsInTheOthersProgramMakesNoWrapper` in `tests/unit/launch/same_launch_test.cpp`.

**Cost.** None beyond that of the other fix.

**What failed on the way.** Nothing.

**Review.** The reproduction passes. `echo true` on one machine and `true` on another still formed a job, as the author had foreseen.
