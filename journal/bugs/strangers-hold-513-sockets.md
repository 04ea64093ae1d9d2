# Strangers hold 513 sockets of an agent, where 256 were promised

**Found by.** The checker of promises, on the running system.

**How it showed.** 600 idle callers at each of machine 0's two ports held 257 and 256 descriptors. `1c29f27` does the same. No harm to the job was seen.

**Cause.** Each port had a bound of its own. The join's port also had a spare place for each machine that had yet to come, because a real machine is a stranger
there for a whole round trip, and all of them may call at once.

**Fix.** The ports share the 256. During the join nobody is accepted at the links' port, so the join's port has them all, and no spare places beyond. After it, the
links' port has 192 and the join's port the rest.

**Test.** `test_they_hold_at_most_256_sockets` and the two after it in `tests/launch/join/test_crowds.py`.

**Cost.** If more than 255 machines call within one round trip, some push each other out and call again, which takes up to 0.6 s for each try in a job of 1,000.
A flood from its own address pushes out a call of `sluice status --join` sooner than before.

**What failed on the way.** To leave callers waiting in the kernel's queue would let 256 idle ones hold up the join for 10 s at a time. The second port of a job with
`--library system` keeps its spare places, since a machine that is pushed out there does not call again.

**Review.** The reproduction passes. 399 machines called a stopped machine 0, which then went on. The job ended well after 3.7 s, and after 3.4 s before the fix.
