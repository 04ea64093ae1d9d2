# The library's threads call a program's own `malloc`

**Found by.** A tester of the clients, on the running system, beside [the same fault with `operator new`](programs-operator-new-on-our-threads.md).

**How it showed.** A program of one thread that replaces `malloc` and `free` counts calls from other threads, and under MPICH counts none. No crash was
provoked, but an allocator without a lock would corrupt its heap. jemalloc, tcmalloc and their like are safe with threads.

**Cause.** A replacement of `malloc` serves the whole process, and the library's threads allocate.

**Still open.** The library could call glibc's allocator by its inner name. But the C library itself calls `malloc` and `free` on our threads, as for a thread's
local data, and so does the runtime of exceptions. No option of our link reaches those calls. No fix was tried.

**Test.** `test_its_malloc_is_called_only_on_its_own_thread` in `mpi.ProgramsAllocator`, which is expected to fail.
