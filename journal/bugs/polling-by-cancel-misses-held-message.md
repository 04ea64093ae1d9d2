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

**Review.** The first reproduction now takes 2 polls. A tester received 11,000 messages only by such polling, from named
and any sources, long and short, with and without a full pool, during cuts and pauses. Each came once, whole and in
order, and a cancelled receive left its buffer alone. A recording client with 75,000 cancelled receives agreed. By
reading only: behind a held channel the cancel now needs memory for its probe, so with a full heap it ends the job, as
`MPI_Iprobe` does.
