# A rank crashes if an allocation fails while OpenSSL starts

**Found by.** A tester who tried to break the fix of [file-call-without-memory-splits-ranks](file-call-without-memory-splits-ranks.md).

**How it showed.** On two nodes, one `malloc` of a rank failed during a file call. The job ended at once, but with `rank 0 was killed by SIGSEGV`, which
does not name the cause. The failure was injected; a real limit on memory was not tried.

**Cause.** That call sent the message at which the rank sets up its own datagrams, and calls `prepare_cryptography`. In the crash that was traced, OpenSSL 3.0 had
failed to make a lock for its default context, and `EVP_MAC_fetch` then used the null pointer.

**Fix.** A rank that has another library to stand in does without OpenSSL if it cannot map 2 MiB when it first wants it. If an allocation fails all the same while
OpenSSL starts, it throws, and the job ends with `ran out of memory for its messages`. For that the rank lends OpenSSL an allocator until its tables are built. An OpenSSL
that the program has loaded is [used only if Intel's library is missing](programs-openssl-started-too-early.md). It then keeps its allocator, and has its tables built in `MPI_Init`.

**Still open** for a rank that lacks Intel's library, and whose program has loaded OpenSSL. An allocation that fails while `MPI_Init` starts that OpenSSL can crash the rank, before it has done any work.

**Test.** `test_a_rank_that_starts_its_cryptography_does_not_crash` and the test after it, in `mpi.CollectivesWithoutMemory`. They need two cores. Before the fix 32 of 102 jobs
crashed. After it none of 692 did, each with another of the first 7,000 allocations failing.
`test_it_does_not_crash_in_init_if_an_allocation_fails` in `tests/mpi/test_library.py` is expected to fail.

**Cost.** In a job of several machines, a rank that lacks Intel's library starts OpenSSL in `MPI_Init`, even if it never makes a tag. That reads
OpenSSL's configuration.

**What failed on the way.** Starting OpenSSL in every rank's `MPI_Init` could keep a program from [loading a version of its own](first-tag-during-openssl-cleanup.md).
Leaving our allocator in place would let the program set another later, which could not free our blocks.

**Review.** Jobs ran under a real `RLIMIT_AS` that left one rank 0 to 40 MB, with and without an OpenSSL of the program's. OpenSSL crashed in none, but in two
[the C library aborted](first-tag-aborts-without-memory.md). Two more outlasted a limit of 5 s on an overloaded host, and passed twice afterwards. A program that has loaded OpenSSL cannot
give it an allocator after `MPI_Init`, which it could at `1c29f27`; it must do so before.
