# A flood kept a distant machine out of the join

**How it showed.** With a round trip of 120 ms and 3,000 empty calls a second, the join timed out.

**Cause.** Machine 0 speaks first, so a real machine is a stranger for a round trip. Each newcomer pushed out the oldest stranger, and
258 newer ones came in that time.

**Fix.** A newcomer pushes out a caller from the address that holds most places, so a flood displaces only itself. Among those the choice
is random. A flood from the machine's own address, or from very many, then spares some of its calls, and it calls until one passes.

**Test.** `Door.AFloodFromElsewhereDoesNotPushOutASlowCaller`.

**Cost.** Each eviction looks at all strangers, which takes less than the newcomer's key exchange.

**Review.** The reproduction passes. Beyond that the change was only read.
