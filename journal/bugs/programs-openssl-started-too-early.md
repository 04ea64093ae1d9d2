# `MPI_Init` started the program's OpenSSL before the program had set it up

**Found by.** A tester who tried to break the fix of [openssl-crashes-without-memory](openssl-crashes-without-memory.md).

**How it showed.** A program was linked with OpenSSL, and ran on two machines. After `MPI_Init` it named a configuration in `OPENSSL_CONF`, which was silently ignored.
`CRYPTO_set_mem_functions` failed. Both work at `1c29f27`.

**Cause.** If OpenSSL was loaded, `MPI_Init` started it and built its tables. That settles the allocator and reads the configuration.

**Fix.** Where Intel's library can stand in, a rank never starts or uses an OpenSSL that somebody else has loaded. That was already so if it was loaded after `MPI_Init`.

**Still open.** Without Intel's library, as on ARM, the rank needs OpenSSL, and must start it in `MPI_Init` to [be safe from its cleanup](first-tag-during-openssl-cleanup.md).
With Intel's library, a rank that finds no OpenSSL loaded at its first tag still starts one, as at `1c29f27`. A program that loads OpenSSL only after that finds it set up.

**Test.** `FrameTags.LeaveTheProgramsOpenSslToTheProgram`. `test_it_takes_an_allocator_after_init_without_intels_library` in `mpi.ProgramsOpenSsl` is expected to fail.
On x86 it hides the processor's AES from the library.

**Cost.** Such a rank gets its tags from libsodium and Intel's library. By [earlier measurements](../link-mac.md), a datagram's tag takes about three times as long from 384 bytes on, and that
of a frame of 32 KiB or more up to a third longer. This also holds if a library of the program's has loaded OpenSSL. Whole jobs were not timed.

**What failed on the way.** Three ways to close the rest were considered, and none was built. Starting OpenSSL only at the first tag brings the crash back. Doing without the direct paths wherever the
program has OpenSSL would slow every program that merely links it. A second copy of OpenSSL by `dlmopen` comes with a second C library, whose keys for thread-specific data collide with the program's.
What is left to try is an AES-GMAC for ARM that needs no OpenSSL, such as libsodium's from 1.0.19 on. It needs an ARM machine to be tested on.

**Review.** The reproduction passes. In 13 jobs, two ranks on two machines exchanged 3,000 messages of up to 2 MiB and checked every byte. One or both had OpenSSL from before `MPI_Init`, from just after it
or from halfway, cleaned it up halfway, or were made to start it in `MPI_Init`. Each job sent about as many datagrams as the one without OpenSSL, and repeated no more, so the ranks agreed on their tags.
The program's configuration was read unless it had loaded OpenSSL halfway, which is the second open case above. No ARM machine was tried.
