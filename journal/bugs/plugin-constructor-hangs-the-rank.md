# A rank hung if it first used a direct path while it loaded a plugin

**Found by.** A tester who tried to break the fix of [direct-paths-take-address-space](direct-paths-take-address-space.md).

**How it showed.** Two ranks on two machines called `dlopen`. The plugin's constructor started an `MPI_Iallreduce`, computed, and waited. The job hung in every run, and no deadlock was announced. It finishes at `1c29f27`.
A job also hung, there too, if one thread's constructor waited for another thread that was exchanging its first messages.

**Cause.** A constructor runs under the dynamic loader's lock. The progress thread needed that lock while it held the runtime's, in two places: to look up the least size of a stack, and to load OpenSSL.

**Fix.** The size is looked up when our library is loaded. OpenSSL is loaded late only by the thread that called `MPI_Init`, and never under `MPI_THREAD_MULTIPLE`. Until then libsodium and Intel's
library make the same tags. A rank without Intel's library has loaded it in `MPI_Init`.

**Test.** `mpi.Plugins`.

**Cost.** On x86, tags are as slow as [beside a program's own OpenSSL](programs-openssl-started-too-early.md) under `MPI_THREAD_MULTIPLE`, or if the thread that called `MPI_Init` never makes one. Whole jobs were not timed.

Below `MPI_THREAD_MULTIPLE`, an MPI call may still load OpenSSL. So a constructor on a second thread must not wait for the first, which is as true when that one calls `getpwnam` or `iconv_open`.
