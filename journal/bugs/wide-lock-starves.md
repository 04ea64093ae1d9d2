# Other waiters kept a wide access from its lock

**Found by.** A tester who tried to break the fix of [atomic-write-starves](atomic-write-starves.md).

**How it showed.** In atomic mode, 24 ranks kept rewriting 8 ranges. `MPI_File_get_size`, which locks the whole file, waited
until they gave up after 25 s.

**Cause.** A waiter had to lock its whole shadow at once, and some part of it was always another waiter's.

**Fix.** Once it no longer stays back, a waiter claims the free parts of its shadow, and adds the others as they become free.

**Test.** `files.locks.other_waiters_do_not_starve_a_wide_write`.

**Cost.** Such an access first stays back for 2 s, and the one above took 2.0 s. Newcomers to the parts that it has claimed
wait meanwhile. It was not tried with thousands of ranks.

**Review.** The reproduction passes. For 12 s, six ranks made wide reads, wide writes and calls of `MPI_File_get_size` while 30
others competed for narrow ranges. None of the six waited for more than 2.2 s.
