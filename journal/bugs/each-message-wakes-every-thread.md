# Each message woke every thread that waited in MPI

**Found by.** An independent tester.

**How it showed.** Each thread of a rank waited in `MPI_Recv` for its own tag. A message and its answer cost the rank 69, 429 and 2,205 µs of processor time with 4, 16 and 128 threads. The data was right.

**Cause.** All waiting threads spun and slept on one doorbell, and each took the rank's mutex to find that its receive was not done.

**Fix.** [One thread polls](../one-poller.md), and wakes another only when its wait is over.

**Test.** `WithoutTicks.a_message_wakes_no_crowd_of_bystanders` counts the sleeps of 100 threads during 200 messages: about 500, where 960cbcf4 has 45,000 to 64,000. `many_threads_wait_in_every_way` and `WaitingThreads.*` look for lost wake-ups.
