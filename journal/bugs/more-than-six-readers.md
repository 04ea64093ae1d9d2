# An agent can keep more than six reader threads

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** An agent keeps a reader thread for every core that it has ever borrowed, and not six at most.

With a rank on each of 32 cores and two nodes, an agent can have 8 to 11 threads named sluice-reader,
with default options too. No message is harmed, but they count towards `ulimit -u` and `pids.max`.
It showed in 3 runs of 3, each time with --readers always; by default in 2 jobs of 13 on a crowded host.
The control has --readers off. It needs 24 cores.

**Promise.** docs/links.md ("up to six threads") and docs/limits.md ("6 more for each machine").

**Cause.** Readers::wake_a_reader (agent/readers.cpp) starts a thread for each core that has none yet.
kMostAwake bounds only those that are awake.

**A fix to try.** Bind a sleeping reader to the new core once there are six; or count them in docs/limits.md.

**Test.** Expected to fail: `tests/reproductions/more-than-six-readers`, in `make test-open-bugs`.
