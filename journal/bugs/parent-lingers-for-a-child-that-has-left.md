# A parent lingers for a child that has left

**Found by.** The simulator, in seeds 356609 and 597921, where it is reported as a hang.

**How it showed.** The job had succeeded, and a child's last acknowledgement was lost on a stalled connection. Its parent dialled it for 12.2 to 12.6 s, and then
exited with 0. The simulator allows about 12 s. No message was harmed.

**Cause.** A child that refuses connections at the job's end may only have a short fault, so its parent waits for the whole `--silence-limit`, counted from the first
refusal. That came with the fix of [raised-limit-ignored-at-the-end](raised-limit-ignored-at-the-end.md).

**Still open.** No fix has been tried. Counting from the start of the silence, as before, left behind a child that was alive.

**Test.** `fault.verdict.Simulated.a_parent_does_not_wait_for_a_child_that_has_left`, which is expected to fail.
