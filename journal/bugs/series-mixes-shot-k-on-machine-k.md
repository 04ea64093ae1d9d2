# Machine K's shot K joined the others' shot 0

**Found by.** A tester of the operator's tools, on the running system. It was left over from [next-job-refused-then-mixed](next-job-refused-then-mixed.md).

**How it showed.** In a numbered series of `--join` jobs, machine 3's first launch failed. Its shots 1 and 2 were refused, and its shot 3 joined
the others' shot 0. That job exited with 0.

**Cause.** Each machine was compared only with machine 0, and may have its own number where machine 0 has a 0.

**Fix.** When all have come, the guests are compared with each other too, and the join fails for all if they differ. Refusing one of them
would send that one on through its series, to its own number.

**Still open** for a job of two machines. `shot0` on machine 0 and `shot1` on machine 1 are the very words that a job has whose machines each
name a disk of their own, so no comparison can tell the two apart. Only `--job-name` can. The same holds for more machines if each machine K
fails K launches without ever reaching machine 0.

**Test.** The two tests with "as_far_as_its_own_number" in their names, in `tests/launch/test_series.py`. That for two machines is expected to fail.

**Cost.** A job in which only some machines have their own number in a word needs `--job-name`.

**Review.** The reproduction passes. If the first launch failed on every guest, [the series still mixed](all-guests-reach-their-own-number.md), at any size.
And the new comparison [refused guests with different wrappers](two-wrappers-refused.md).
