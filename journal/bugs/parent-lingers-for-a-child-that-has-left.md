# A parent lingers for a child that has left

**Found by.** The simulator, in seeds 356609 and 597921, where it is reported as a hang.

**How it showed.** The job had succeeded, and a child's last acknowledgement was lost on a stalled connection. Its parent dialled it for 12.2 to 12.6 s, and then
exited with 0. The simulator allows about 12 s. No message was harmed.

**Cause.** A child that refuses connections at the job's end may only have a short fault, so its parent waits for the whole `--silence-limit`, counted from the first
refusal. That came with the fix of [raised-limit-ignored-at-the-end](raised-limit-ignored-at-the-end.md).

**Fix.** The parent cannot give up sooner, but the child can stay longer. With its last acknowledgement it sends a `kGoodbye`, and leaves once that has been
acknowledged in turn. So it is still there to answer a ping or a dial. It knows the job's outcome already, so it may give up at the first refusal, or after 10.9 s.

**Test.** `fault.verdict.Simulated.a_parent_does_not_wait_for_a_child_that_has_left`.

**Cost.** There is a new kind of record, and a machine exits one round trip later. If it is cut off at that moment, it exits when the cut ends. A parent still waits
for the limit if its child both lost the acknowledgement and was refused, or was cut off for over 10.9 s. No exchange can remove that, since some message is always the last.

**What failed on the way.** Counting refusals from the start of the silence, as was done before, left behind a child that was alive.

**Review.** Eight jobs ended during a fault: cuts of 9.5 s in one direction or both, with and without UDP, a reset, a pause, refusals at the parent and at the child, and 30% loss.
Every machine exited with 0, and none was left 6 s after the fault.
