# A rank crashed if its first tag met the cleanup of the program's OpenSSL

**Found by.** It was [admitted](../link-mac.md#when-the-programs-openssl-cleans-up), and a tester reproduced it on the
running system.

**How it showed.** A thread of the program cleaned OpenSSL up just as the rank began to use it, which the tester forced
through OpenSSL's allocator. The rank died of SIGSEGV.

**Cause.** The function that makes the cleanup wait for our uses was registered at the first use, which may come at any
time and on any thread.

**Fix.** In a job of several machines `MPI_Init` decides. If Intel's library cannot stand
in for OpenSSL, the function is registered at once. Otherwise the rank uses OpenSSL only if it is itself the first to load
it.

**Test.** `e2e.connections.Connections.first_tag_while_the_programs_openssl_cleans_up`.

**Cost.** A program that loads OpenSSL before the rank's first tag gets its tags from libsodium
and Intel's library. For datagrams of 384 bytes or more the tag then takes about three times as long. Without Intel's
library every rank of such a job loads OpenSSL, which takes 1.5 ms and 0.4 MB.

**What failed on the way.** We did not have every rank load OpenSSL in `MPI_Init`. A Python that brings its own copy
under the same name would then get the system's.

**Review.** A tester reran the reproduction, which passes, and the test under both sanitizers, and read the change. No
other variant was tried.
