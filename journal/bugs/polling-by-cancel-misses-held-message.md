# Polling by cancels missed messages behind a full pool

**Found by.** A tester who tried to break the fix of
[polling-by-cancel-misses-messages](polling-by-cancel-misses-messages.md).

**How it showed.** With a full pool, a loop of `MPI_Irecv` from any source, `MPI_Cancel`, `MPI_Wait` and a short sleep
got its message after hundreds of polls, or not in 1,390.

**Cause.** The held sender's answer came when the receive was gone. The next wildcard asked again, for the data. A
channel also keeps only one offer, so two patterns that are polled in turn displace each other's.

**Fix.** Cancelling a receive acts as an `MPI_Improbe` of its pattern. Answers to probes are kept for each pattern, so a
later cancel finds one, and completes its receive with that message instead.

**Test.** `e2e.requests.Requests.poll_by_cancelling_past_a_full_pool`.

**Cost.** While channels are held, a cancelled receive's pattern is still searched for, as a polled one is.
