# A collector of 32,768 ranks takes 111 MB, where the aim was 100

**Found by.** The developers, who had written it down as a limit.

**How it showed.** With 32,768 ranks, a flooded collector's memory peaked at 111 MB.

**Why it is no bug.** The 100 MB were our own aim, for eight times the users' job. The promise is [the sum](../../docs/memory.md#each-rank). It allows the pool's 64 MiB, 1.2 KiB for each held channel
and 12 MiB of shared code, which at that size are already 120 MB.

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
