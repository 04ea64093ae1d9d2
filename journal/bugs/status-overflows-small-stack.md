# Making the status overflowed a small stack

**Found by.** A tester who tried to break the fix of [status-without-memory-aborts](status-without-memory-aborts.md).

**How it showed.** A thread with a stack of 16 or 20 KiB polled, while another waited for a send. The rank died of
SIGSEGV within 2 s.

**Cause.** That fix listed the peers of pending sends in 16 KiB of stack. But when the watchdog finds the engine busy,
whichever thread is in a call makes the status.

**Fix.** The peers are marked in a bitmap that is made at the start.

**Test.** The unit test `Sending.TheStatusFitsOnTheSmallestStack`.

**Cost.** A bit for each rank of the job.

**Review.** The reproduction and the unit test pass. A tester also ran the thread with 16 KiB of stack in a job of two
machines, with and without `--bulk tcp`, and it did not crash.
