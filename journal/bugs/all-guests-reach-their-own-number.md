# A series mixed its shots when the first launch failed on every guest

**Found by.** A tester who tried to break the fix of [series-mixes-shot-k-on-machine-k](series-mixes-shot-k-on-machine-k.md).

**How it showed.** The program had not yet reached machines 1 to 3. Each went on through its series, and was refused until it came to its own
number. Shots 0, 1, 2 and 3 then formed one job, which exited with 0.

**Cause.** All the guests had their own number in that word, which is allowed. Machine 0 forgot that it had just refused them.

**Fix.** Once a `--node-id` has been refused in a join, its own number no longer passes for machine 0's.
That rule has since gone: [commands must now agree word for word](series-mixes-shot-k-on-machine-k.md).

**Test.** `test_so_are_machines_that_have_all_got_as_far_as_their_own_numbers` in `tests/launch/join/test_series.py`.

**Cost.** If a leftover of another job has asked for a seat, and the right machine has its own number in its command, that join now fails.

**Review.** The reproduction and the test pass. Beyond that the change was only read.
