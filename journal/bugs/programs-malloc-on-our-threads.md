# The library's threads call a program's own `malloc`

**Found by.** A tester of the clients, on the running system, beside [the same fault with `operator new`](programs-operator-new-on-our-threads.md).

**How it showed.** A program of one thread that replaces `malloc` and `free` counts calls from other threads, and under MPICH counts none. No crash was
provoked, but an allocator without a lock would corrupt its heap. jemalloc, tcmalloc and their like are safe with threads.

**Cause.** A replacement of `malloc` serves the whole process, and the library's threads allocate.

**Still open.** The library could call glibc's allocator by its inner name. But the C library itself calls `malloc` and `free` on our threads, as for a thread's
local data, and so does the runtime of exceptions. No option of our link reaches those calls. No fix was tried.

**Test.** `test_its_malloc_is_called_only_on_its_own_thread` in `mpi.ProgramsAllocator`, which is expected to fail.

**Closed.** Our hidden `operator new` calls `__libc_malloc`. The test now also moves small and large messages while the program computes, and counts no call. What other libraries allocate on our threads is theirs.
Under `LD_AUDIT` the loader takes each new thread's variables from `malloc`, which made six calls. Whoever starts a thread now waits for that, so a program of one thread cannot be in its allocator then.
