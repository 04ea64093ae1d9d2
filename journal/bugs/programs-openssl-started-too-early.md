# `MPI_Init` started the program's OpenSSL before the program had set it up

**Found by.** A tester who tried to break the fix of [openssl-crashes-without-memory](openssl-crashes-without-memory.md).

**How it showed.** A program was linked with OpenSSL, and ran on two machines. After `MPI_Init` it named a configuration in `OPENSSL_CONF`, which was silently ignored.
`CRYPTO_set_mem_functions` failed. Both work at `1c29f27`.

**Cause.** If OpenSSL was loaded, `MPI_Init` started it and built its tables. That settles the allocator and reads the configuration.

**Fix.** Where Intel's library can stand in, a rank never starts or uses an OpenSSL that somebody else has loaded. That was already so if it was loaded after `MPI_Init`.

**Still open.** Without Intel's library, as on ARM, the rank needs OpenSSL, and must start it in `MPI_Init` to [be safe from its cleanup](first-tag-during-openssl-cleanup.md).
No test shows this, since it takes a build without that library.

**Test.** `FrameTags.LeaveTheProgramsOpenSslToTheProgram`.

**Cost.** Such a rank gets its tags from libsodium and Intel's library. By [earlier measurements](../link-mac.md), a datagram's tag takes about three times as long from 384 bytes on, and that
of a frame of 32 KiB or more up to a third longer. This also holds if a library of the program's has loaded OpenSSL. Whole jobs were not timed.
