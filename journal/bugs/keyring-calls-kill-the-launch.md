# Under a seccomp filter that kills, no job of several machines could start

**Found by.** A tester who tried to break the fix of [restart-during-a-cut-loses-a-guest](restart-during-a-cut-loses-a-guest.md).

**How it showed.** Each `sluice run --join` died of SIGSYS under a filter that kills or traps on `keyctl` and `add_key`. systemd's `SystemCallFilter=` kills by default. Under a filter that makes these calls
return 0, machine 0 stopped with an internal error. All of these jobs ran at `1c29f27`.

**Cause.** The notes of the join expected that a call which is forbidden returns an error.

**Fix.** Under any filter, a child makes the two calls first. If it dies, the launch does without notes. And 0 is no longer taken for a key.

**Test.** `test_a_filter_may_kill_whoever_touches_a_keyring` in `tests/launch/join/test_series.py`. The filters that trap or return 0 were tried by hand.

**Cost.** Under a filter, each launch starts one more short process. If that is killed, it leaves no core, but the host may log it.

**What failed on the way.** Nothing. A filter that kills for only some operations of `keyctl` would still get past the child. Doing without notes under every filter would cover that, but would lose them in all containers that allow keyrings.

**Review.** The fix was read. Under the filter that kills, jobs of two machines ran with SIGCHLD ignored, with SIGSYS ignored and with core dumps allowed, and so did one of a single machine and one under MPICH's `mpiexec`. Nothing broke.
Filters that kill for only some operations were not tried.
