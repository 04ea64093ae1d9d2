# Unanswered dials use up an agent's descriptors

**How it showed.** 32 machines run with UDP blocked, and with a hard limit of 100 open files, which is twice what the job needs.
One is cut off for 9.5 s, and the job ends with "was silent".

**Cause.** Each link keeps up to six unanswered dials, and nothing bounds their sum. When the cut ends, the agent can neither
make a fresh dial nor take a peer's call.

**Fix.** Once unfinished handshakes have a quarter of the descriptors, a link's new dial replaces its unanswered ones, and it
makes no trial dials. Each link can still have one.

**Test.** `LongOutageWithFewDescriptors` in `tests/fault/test_verdict.py`, which `make test-verdict` runs, and
`LinkDialer.LeavesDescriptorsForCalls` among the unit tests.

**Cost.** An agent that is so short of descriptors gives up a dial after 250 ms, or after two known round trips, and needs a longer
gap between two cuts.

**Review.** The reproduction passes, and the unit test fails if no agent is ever crowded. Jobs of 32 and 64 machines, with limits from 64 to 200, survived
three cuts of 9.5 s each: with and without UDP, one way, with 2% loss, and with a pause in place of the cut. A fault that let only the dials through
[still used up the descriptors](answered-dials-use-up-descriptors.md).
