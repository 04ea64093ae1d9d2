# The watchdog needed memory when its agent was late

**Found by.** A tester who tried to break the fix of [status-without-memory-aborts](status-without-memory-aborts.md).

**How it showed.** A rank below a wrapper had nearly filled its heap, with `MALLOC_ARENA_MAX=1`. A pause of its agent of
2 s killed it with SIGABRT. If the agent had really died, a rank with a full heap aborted instead of saying so.

**Cause.** The watchdog asked for a late agent's state through a stream, and formatted the cause of a loss only when it
saw one.

**Fix.** `state_of` reads into fixed buffers, and the two causes are written out at the start. With no memory the fatal
line is still printed, without its date.

**Test.** `e2e.requests.Requests.a_rank_without_memory_survives_a_pause_of_its_agent` and
`a_rank_without_memory_tells_of_its_agents_death`.

**Cost.** None.

**Review.** The reproduction and both tests pass. A tester filled the heap down to its smallest blocks, with and without
a wrapper. Pauses of the agent of 2 and 9 s were only delay. A longer pause and its death each gave the fatal line, and
no abort.
