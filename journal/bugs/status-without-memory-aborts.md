# A rank with a full heap was aborted while it waited

**Found by.** A tester who tried to break the fix of [failed-send-is-delivered](failed-send-is-delivered.md).

**How it showed.** Under `ulimit -v`, a rank used up its heap and waited for a synchronous send. It died of SIGABRT
within 0.3 s.

**Cause.** At each tick the watchdog listed its descriptors in a vector, and counted the peers of pending sends in a
`std::set`.

**Fix.** It does both without the heap.

**Test.** `e2e.requests.Requests.wait_without_memory`.

**Cost.** At first 16 KiB of stack while the status was made, and now none.

**Review.** The first reproduction passes. But the 16 KiB [overflowed small stacks](status-overflows-small-stack.md),
and the watchdog [still allocated](watchdog-needs-memory-for-its-agent.md) when its agent was late or dead.
