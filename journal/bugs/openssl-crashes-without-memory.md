# A rank crashes if an allocation fails while OpenSSL starts

**Found by.** A tester who tried to break the fix of [file-call-without-memory-splits-ranks](file-call-without-memory-splits-ranks.md).

**How it showed.** On two nodes, one `malloc` of a rank failed during a file call. The job ended at once, but with `rank 0 was killed by SIGSEGV`, which
does not name the cause. The failure was injected; a real limit on memory was not tried.

**Cause.** That call sent the message at which the rank sets up its own datagrams, and calls `prepare_cryptography`. In the crash that was traced, OpenSSL 3.0 had
failed to make a lock for its default context, and `EVP_MAC_fetch` then used the null pointer.

**Still open.** No fix was tried. Starting OpenSSL in `MPI_Init` would move the risk to a time when memory is seldom short. But it would cost every rank that memory, and
could keep a program from [loading a version of its own](first-tag-during-openssl-cleanup.md).

**Test.** `CollectivesWithoutMemory.test_a_rank_that_starts_its_cryptography_does_not_crash` in `tests/mpi/test_library.py` is expected to fail.
