# `MPI_Init` can hang on a thread that a plugin's constructor waits for

**Found by.** A tester of plugins, on the running system.

**How it showed.** A program called `dlopen`. The plugin's constructor started a thread that called `MPI_Init`, and joined it. Under MPICH's `mpiexec` and Open MPI's `mpirun` the job hung without a word, as it does at `1c29f27`.
The same program hangs with MPICH 4.0.2 and with Open MPI. With Sluice it finishes without a launcher, and under `sluice run` unless `--bulk libfabric` is given. It also finishes if the constructor makes the call itself.

**Cause.** A constructor runs under the dynamic loader's lock. Under another launcher `MPI_Init` needs that lock to find the `sluice` program (`rank/hosted/helper_processes.cpp`), which is where it hung, and again to stand in for `_exit`
(`rank/hosted/exit_code.cpp`). Under any launcher it needs the lock to load libfabric and, by the code, to load OpenSSL where Intel's IPsec library is lacking.

**Still open.** The path could be looked up when our library is loaded. But the second use waits for another thread's `dlopen` on purpose, since a file's table of imports must be filled before it is changed. Doing without that
would put the exit code of ordinary programs at risk, for one that runs on neither of the other two libraries. No fix was tried.

**Test.** `test_under_another_launcher_a_constructor_may_wait_for_the_thread_that_starts_mpi` in `mpi.Plugins` is expected to fail.
