# Unanswered dials use up an agent's descriptors

**How it showed.** 32 machines run with UDP blocked, and with a hard limit of 100 open files, which is twice what the job needs.
One is cut off for 9.5 s, and the job ends with "was silent".

**Cause.** Each link keeps up to six unanswered dials, and nothing bounds their sum. When the cut ends, the agent can neither
make a fresh dial nor take a peer's call.

**Still open.** Dials need a budget of descriptors for each machine. No fix has been tried.

**Test.** `LongOutageWithFewDescriptors` in `tests/fault/test_verdict.py`, which `make test-open-bugs` runs.
