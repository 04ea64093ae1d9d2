# Below `MPI_THREAD_MULTIPLE`, a rank hung while another thread loaded a plugin

**Found by.** A tester who tried to break the fix of [plugin-constructor-hangs-the-rank](plugin-constructor-hangs-the-rank.md).

**How it showed.** Under `MPI_THREAD_FUNNELED` or `MPI_THREAD_SERIALIZED`, a second thread called `dlopen`, and the plugin's constructor waited for the main thread. That one was exchanging its first messages with
another machine. The job hung, as it does at `1c29f27`. It finishes under MPICH.

**Cause.** The main thread loaded OpenSSL for its first tag, and waited for the dynamic loader's lock.

**Fix.** On x86 a rank does without OpenSSL at every level above `MPI_THREAD_SINGLE`.

**Test.** `test_so_it_does_if_no_other_may_call_mpi` in `mpi.Plugins`.

**Cost.** At those two levels too, tags are as slow as [beside a program's own OpenSSL](programs-openssl-started-too-early.md). The best round trips of 8 bytes to 1 MiB between two nodes of one busy host showed no
difference beyond their noise, in three runs. Whole jobs were not timed.

**Review.** The reproduction and `mpi.Plugins` pass. Four ranks on three machines made reductions and file calls while a constructor waited for them, and finished at each of the three levels above `MPI_THREAD_SINGLE`. The cost was not measured.
