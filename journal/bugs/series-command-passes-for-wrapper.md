# A series could mix if one of its commands ended in another

**Found by.** The author of the fix of [series-last-argument-passes-for-program](series-last-argument-passes-for-program.md), from which it was left
over.

**How it showed.** A machine that was a job ahead, at `./stack ./migrate`, joined the others' `./migrate`. All exited with 0.

**Cause.** Any words in front of the others' command passed for a wrapper.

**Fix.** The allowance is gone. Commands agree word for word, or the machines have the same `--job-name`.

**Test.** `test_a_command_that_ends_in_the_others_is_another_launch` in `tests/launch/join/test_series.py`, and
`SameLaunch.WhatSeemsAWrapperMayBeAStepOfASeries`.

**Cost.** A job that has `strace` or another wrapper on only some machines ran at `1c29f27`. It is now refused at its start, with a line that says to
give `--job-name`.

**What failed on the way.** Two narrower rules were weighed. A list of known wrappers lets `env SHOT=8 ./migrate` through. Asking whether the first
word is an MPI program misses every script.

**Review.** The tests pass. Beyond that the change was only read: the comparison is now plain equality, and the refusal names `--job-name`.
