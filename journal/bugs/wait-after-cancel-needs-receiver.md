# A wait after a late cancel needed the receiver

**How it showed.** A send was cancelled just as `MPI_Mprobe` took it. Its `MPI_Wait` then blocked until the receiver
called `MPI_Mrecv`.

**Cause.** The cancel had [dropped the copy](cancelled-ibsend-alters-message.md), so the send was done only when its
data had left.

**Fix.** When the answer is "too late", the copy takes its place back and the send is done. A short send that had no
copy gets one, and may use the whole send limit for that. A buffered send of any length is done as soon as the answer
has come. For sends that cannot be copied, [the bug is still open](wait-after-late-cancel-of-long-send.md).

**Test.** `e2e.requests.Requests.cancel_too_late_and_wait`.

**Cost.** None that we know of.

**What failed on the way.** At first a short buffered send also counted as done once the answer had come. If its chunk
was waiting for a full path just then, its request was destroyed while the endpoint still had it. The unit test
`Sending.ALateCancelLeavesAnEagerSendPendingOnlyForItsChunk` has that case.

**Review.** The reproduction and the tests pass. Reading showed that a send which waits for room for its copy did not
ask for the acknowledgements that would make room. It does since the fix for long sends.
