# A rank with a full heap was aborted while it waited

**Found by.** A tester who tried to break the fix of [failed-send-is-delivered](failed-send-is-delivered.md).

**How it showed.** Under `ulimit -v`, a rank used up its heap and waited for a synchronous send. It died of SIGABRT
within 0.3 s.

**Cause.** At each tick the watchdog listed its descriptors in a vector, and counted the peers of pending sends in a
`std::set`.

**Fix.** It does both without the heap.

**Test.** `e2e.requests.Requests.wait_without_memory`.

**Cost.** 16 KiB of stack while the status is made.
