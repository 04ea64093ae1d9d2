# Machine K's shot K joined the others' shot 0

**Found by.** A tester of the operator's tools, on the running system. It was left over from [next-job-refused-then-mixed](next-job-refused-then-mixed.md).

**How it showed.** In a numbered series of `--join` jobs, machine 3's first launch failed. Its shots 1 and 2 were refused, and its shot 3 joined
the others' shot 0. That job exited with 0.

**Cause.** A machine was allowed its own number or host name where machine 0 had its own. But `shot0` on machine 0 and `shot1` on machine 1
are also the words of a series in which machine 1 is a job ahead.

**Fix.** Commands must agree word for word, at first [apart from a wrapper in front](series-command-passes-for-wrapper.md). Machines whose commands differ on purpose say so with `--job-name`.

**Test.** The three tests with "as_far_as" in their names, in `tests/launch/join/test_series.py`, and `SameLaunch` among the unit tests.

**Cost.** A job whose machines have their own number or host name in a word ran at `1c29f27`. It is now refused at its start, with a line that
says to give `--job-name`. Our own audit and the benchmark at scale are such jobs.

**What failed on the way.** The first fix kept the allowance, and compared the guests with each other too. That could not help a job of two
machines. The review below is of that fix.

**Review.** The reproduction passes. If the first launch failed on every guest, [the series still mixed](all-guests-reach-their-own-number.md), at any size.
And the new comparison [refused guests with different wrappers](two-wrappers-refused.md).

**Review of the second fix.** The reproduction and the tests pass. The `--join` lines in the documents and the benchmark of racks were read, and each gives all machines the same command.
