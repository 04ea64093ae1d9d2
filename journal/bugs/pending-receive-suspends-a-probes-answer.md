# Past a full pool, a pending receive made the next one miss the probed message

**Found by.** An independent tester of the core under load and faults.

**How it showed.** A collector probed for a trace from any source, started a receive of that sender's header with `MPI_ANY_TAG`, and then received with the probe's arguments.
It got another sender's trace, with `MPI_SUCCESS`. That took a full pool, and no fault.

**Cause.** In the pool, the header's receive matches at once. In a backlog it takes a round trip, and until then it might take the trace itself.
[An earlier fix](other-receive-erases-a-probes-answer.md) suspended the probe's answer meanwhile, so the second receive was posted open to all senders.

**Fix.** A receive for which an answer is suspended is posted only once that is settled. The pending receive fits the held message, so it soon gets that or an earlier one.
At first the call waited for that, which was [a bug of its own](irecv-waits-for-a-paused-sender.md).

**What we decided against.** Aiming the second receive at once, and opening it again if the first takes the message. Later receives could have passed it meanwhile, against MPI's order.

**Test.** `test_a_probes_answer_holds_while_another_receive_is_pending`, in `tests/e2e/test_kept_probes.py`, with five ways to receive.

**Cost.** In just this case the receive takes one more round trip to the sender's library.
