# A job was refused if two guests had different wrappers

**Found by.** A tester who tried to break the fix of [series-mixes-shot-k-on-machine-k](series-mixes-shot-k-on-machine-k.md), which brought it.

**How it showed.** Machine 0 ran `./sum`, machine 1 `env A=1 ./sum` and machine 2 `nice ./sum`. The join failed everywhere.

**Cause.** The guests were compared with each other over all the words that both had, wrappers included.

**Fix.** They are compared only over as many words as machine 0 has. Since [commands must agree word for word](series-mixes-shot-k-on-machine-k.md),
each guest is compared with machine 0 alone. Machines with different wrappers [now need `--job-name`](series-command-passes-for-wrapper.md).

**Test.** `test_each_machine_may_have_another_wrapper` in `tests/launch/join/test_series.py`.

**Cost.** None.

**Review.** The reproduction and the test pass. Beyond that the change was only read. By the code, a guest is refused if it and machine 0 have different wrappers,
which the documents now say.
