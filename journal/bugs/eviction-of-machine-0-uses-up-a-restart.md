# The eviction of machine 0 uses up a restart

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A --join of three machines with --restarts 1 and no spare, as in Kubernetes, where an evicted pod comes back by itself. Machine 0
gets SIGTERM, the ranks write their checkpoint, and its command is run again. That restart is counted. So at the second such
eviction the job "has used up its --restarts 1", and exits with 75. Seen in 4 of 4 runs. Control: the same for machine 2.

**Promise.** restarts.md, rule 2: "A planned departure uses up no restart".

**Cause.** Only the Controller knows that the next restart is free (is_restart_free_, set in judge_stop_requests), and it has left
with machine 0. Standing carries the outcome but not that. The new keeper 0 takes over with its own leave as kNone, and the
others cannot tell it, since with no spare they never hear each other.

**A fix to try.** Put it into the Standing beside is_overruled, or into the Outcome.

**Test.** Expected to fail: `tests/reproductions/eviction-of-machine-0-uses-up-a-restart`, in `make test-open-bugs`.
