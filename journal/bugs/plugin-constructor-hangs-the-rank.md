# A rank hung if it first used a direct path while it loaded a plugin

**Found by.** A tester who tried to break the fix of [direct-paths-take-address-space](direct-paths-take-address-space.md).

**How it showed.** Two ranks on two machines called `dlopen`. The plugin's constructor started an `MPI_Iallreduce`, computed, and waited. The job hung in every run, and no deadlock was announced. It finishes at `1c29f27`.
A job also hung, there too, if one thread's constructor waited for another thread that was exchanging its first messages.

**Cause.** A constructor runs under the dynamic loader's lock. The progress thread needed that lock while it held the runtime's, in two places: to look up the least size of a stack, and to load OpenSSL.

**Fix.** The size is looked up when our library is loaded. OpenSSL is loaded late only by the thread that called `MPI_Init`, and never under `MPI_THREAD_MULTIPLE`. Until then libsodium and Intel's
library make the same tags. A rank without Intel's library has loaded it in `MPI_Init`.

**Test.** `mpi.Plugins`.

**Cost.** On x86, tags are as slow as [beside a program's own OpenSSL](programs-openssl-started-too-early.md) under `MPI_THREAD_MULTIPLE`, or if the thread that called `MPI_Init` never makes one. Whole jobs were not timed.

**Review.** The reproduction passes. A second thread's constructor waited while the main one made small and large reductions, a nonblocking collective write and a failing open. That finished under `MPI_THREAD_MULTIPLE`,
with TCP and with libfabric. At the two levels below, it [still hung](funneled-rank-hangs-beside-a-constructor.md). The library registers no destructor of a thread-local variable, which would take the same lock.
Fortran programs were not tried. The cases of `mpi.Plugins` pass under TSan when run by hand.
