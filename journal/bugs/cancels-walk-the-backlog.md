# After an overflow, cancelling many sends takes quadratic time

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** After an overflow, each cancel of a send that is done walks the whole backlog, so the time grows as the square of the sends.

What a user does: starts many short MPI_Isend calls that the receiver no longer wants, and cancels them in their order.
Two ranks and no fault.
What happens: with a pool of 4 MiB, 20,000, 40,000 and 80,000 cancels take 0.25, 3.6 and 34 s of processor time. Without the
overflow they take 0.1 to 0.2 s (every run). With the default settings 200,000 take 0.8 s, and 280,000 take 26 s.

**Promise.** P2 in spirit: the overflow is a delay of 180 times the work. No known issue has it. The severity is low.

**Cause.** KeptMessages::take_back_copy in src/protocol/rank/channel/sending/kept_messages.cpp calls SendQueue::find
(channel/outbound.cpp), which looks for the serial from the front of both lists, also for a message that is in neither.

**A fix to try.** Serials ascend along both lists, so stop at the first that is larger, and search from the nearer end.

**Test.** Expected to fail: `tests/reproductions/cancels-walk-the-backlog`, in `make test-open-bugs`.
