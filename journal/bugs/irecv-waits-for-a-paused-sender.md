# After a probe has answered, `MPI_Irecv` can wait for a paused sender

**Found by.** The author of [the fix that caused it](pending-receive-suspends-a-probes-answer.md), who had recorded it as a cost.

**How it showed.** Past a full pool, a rank probed from any source and started a receive that could take the same message. With that sender stopped, the next `MPI_Irecv`, `MPI_Start` or `MPI_Improbe`
with the probe's arguments did not return. A nonblocking call must not depend on another process.

**Cause.** The call waited until the sender's library had said which message the first receive gets.

**Fix.** The receive waits in the endpoint instead (`postponed_receives.h`), and the call returns. Each later receive that could match the same message as a postponed one stays behind it, which keeps MPI's order whichever thread starts it.
A probe for such a pattern finds nothing meanwhile. Other receives go on, so a paused sender holds up no exchange that does not concern it. A postponed receive can be cancelled.

**What failed on the way.** At first every pump compared each postponed receive with all before it, so a tester's 8,000 calls of `MPI_Irecv` took the whole pause of 6 s.
The list is now searched backwards, and only after a probe's answer has changed or a receive has been cancelled. In that program 60,000 calls take 0.02 s.

**Test.** `test_no_nonblocking_call_waits_for_the_paused_sender_of_a_probed_message`, in `tests/e2e/test_kept_probes.py`. The simulator's ranks, which never made that wait, now take the same path as real ones.

**Cost.** One more test of an empty list for each receive and probe, in place of a call into the endpoint for each receive from any source.
