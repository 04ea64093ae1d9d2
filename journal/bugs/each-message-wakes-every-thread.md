# Each message wakes every thread that waits in MPI

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Each message wakes every thread that waits in MPI, so a round of one message for each thread costs the square of the threads.

What a user does: under MPI_THREAD_MULTIPLE, each thread of a rank waits in MPI_Recv for its own tag. Two ranks, no fault.
What happens: one message and its answer cost the rank 2, 69, 429, 1,206 and 2,205 microseconds of processor time with 1, 4,
16, 64 and 128 waiting threads (every run, on a busy host). Between two machines, 250 threads took 6.7 ms for each message,
and 1,000 threads did not finish four rounds in 30 s. The data is right.

**Promise.** None in words; it is a quadratic cliff that neither docs/threads.md nor the slow cases name. The severity is low.

**Cause.** In Engine::idle (src/rank/engine.cpp) all waiting threads spin and sleep on one doorbell and one progress count, and
Doorbell::wake_all wakes them all. Each then takes the rank's mutex to find that its receive is not done.

**A fix to try.** Let one waiter poll, and have the others sleep on words of their own, which a request's completion rings.

**Test.** Expected to fail: `tests/reproductions/each-message-wakes-every-thread`, in `make test-open-bugs`.
