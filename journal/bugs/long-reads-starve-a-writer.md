# Long reads kept a writer from its lock

**Found by.** The author of the fix of [atomic-write-starves](atomic-write-starves.md), with a test of that fix.

**How it showed.** In atomic mode on a slow file system, three ranks whose reads took 3 s each kept a writer out for as long
as they went on.

**Cause.** A newcomer stayed back for only 2 s, so it began its next read before the others had ended theirs.

**Fix.** It stays back for 2 s and twice the length of its own last access.

**Test.** `files.locks.long_reads_do_not_starve_a_writer`.

**Cost.** If the waiter is itself waiting for a lock of the program's, accesses that conflict with it are held up that much
longer.

**Review.** The reviewer only read the change and ran its test, also under ASan, and found no fault.
