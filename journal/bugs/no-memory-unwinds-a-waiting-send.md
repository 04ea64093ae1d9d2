# A waiting send returned MPI_ERR_NO_MEM, and stayed with the endpoint

**Found by.** A tester who tried to break the fix of [failed-send-is-delivered](failed-send-is-delivered.md).

**How it showed.** One allocation failed during a ping-pong between two machines. `MPI_Ssend` returned `MPI_ERR_NO_MEM`
after it had started, and the job hung when the program tried again.

**Cause.** Only the endpoint's own steps were guarded. The shortcuts also allocate when a packet arrives, outside those,
and `std::bad_alloc` then unwound a wait whose request lay on the stack.

**Fix.** The engine's waits and its other rounds of progress now end the job with "ran out of memory for its messages",
as the endpoint does.

**Test.** `e2e.requests.Requests.a_wait_is_not_unwound_for_lack_of_memory`.

**Cost.** None.

**Review.** A tester reran the reproduction, which passes, and the test under both sanitizers, and read the callers of
the engine's waits. None is unwound any more.
