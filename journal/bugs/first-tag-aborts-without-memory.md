# A thread's first tag aborted a rank that had no memory

**Found by.** A tester who tried to break the fix of [openssl-crashes-without-memory](openssl-crashes-without-memory.md).

**How it showed.** A program had loaded OpenSSL, and `RLIMIT_AS` left it 100 KiB or less. Its rank died of SIGABRT with `failed to register TLS destructor`. `1c29f27` does the same.

**Cause.** Each thread kept OpenSSL's contexts in `thread_local` objects with destructors. The C library allocates to register one, and aborts if it cannot.

**Fix.** A key of `pthread_key_create` frees them. No object of the library now registers such a destructor.

**Test.** `test_nor_does_one_whose_c_library_finds_no_memory` in `mpi.CollectivesWithoutMemory`. It needs two cores.

**Cost.** The contexts of the thread that calls `exit` are no longer freed.

**Review.** The reproduction passes. With the old destructors put back, a failed `calloc` aborted the rank again, and with the key none of the first 25 did. Sixty short-lived threads a rank
that sent datagrams were clean under TSan. The library cannot be unloaded, so the key's function stays valid.
