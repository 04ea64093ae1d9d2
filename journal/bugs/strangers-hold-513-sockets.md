# Strangers hold 513 sockets of an agent, where 256 were promised

**Found by.** The checker of promises, on the running system.

**How it showed.** 600 idle callers at each of machine 0's two ports held 257 and 256 descriptors. `1c29f27` does the same. No harm to the job was seen.

**Cause.** Each port has a bound of its own. The join's port also has a spare place for each machine that has yet to come, because a real machine is a stranger
there for a whole round trip, and all of them may call at once.

**Still open.** No fix was tried. Halving both bounds would not keep the promise, since a join of 1,000 machines has 1,000 spare places. Without those, real machines
would push each other out, and a flood would more easily [lock one out](flood-locks-machine-out-of-join.md). To leave callers waiting in the kernel's queue instead
would let 256 idle ones hold up the join for 10 s at a time. A fix needs a join in which the caller proves the key in its first message, as on a link,
and then one bound for both ports. That changes the protocol. Meanwhile strangers [lose their sockets](strangers-use-up-descriptors.md) when descriptors run short.

**Test.** `test_they_hold_at_most_256_sockets` in `launch.crowds`, which is expected to fail.
