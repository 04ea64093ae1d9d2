# The leak checker crashed at a sound rank's exit

**Found by.** CI, in `launch.nested` under ASan on an idle host.

**How it showed.** A rank printed its right answer, and then exited with 1 after "Tracer caught signal 11: addr=0x1c0".

**Cause.** The faulting instruction is the load in LeakSanitizer's `ScanRangeForPointers`, so it was given a range that is none. GCC 12's sanitizers guess the bounds of each block of
thread-local variables that the loader takes from the heap. If one lies 16 bytes into a page, they read them from a header that glibc 2.19 put there, and so get ASan's own
header. The "address" is the number of the allocating stack and thread.

Under `LD_AUDIT`, which `sluice run` sets, the loader takes even libstdc++'s 32 bytes from the heap. ASan spaces such blocks 48 bytes apart, so one place in 256 is fatal. A program nearly always
allocates in the same order, which is why it is so rare. It could strike any rank below `sluice run`, in any test.

**Proof.** We moved the heap of a real rank by 0 to 255 blocks in a constructor. It crashed at the same instruction with 248, and with no other. With the fix none of the 256 did.

**Wrong guesses.** We suspected a library that `dlopen` loads, and a thread of PMIx's that still ran. But libpmix lives in another process, and under `mpirun` alone a rank has no such block.

**Fix.** `cmake/sanitizer_defaults.c` sets `intercept_tls_get_addr=0` in every sanitized program. TSan shares that code, and gets it too. Leak checking loses nothing: at the other 255 places the sanitizer already gave
the block no bounds, and it scans whatever the loader has allocated. `ASAN_OPTIONS` would have missed the tests that set that variable or clear the environment.

**Test.** `isolation.leak_check_passes` starts threads until one has its block at that place, and crashed in 3 of 3 runs without the fix. `isolation.leak_check_fails` shows that a leak is still found.

The complaints of `mpirun` in the same log had another cause: the test gave it a relative `TMPDIR`, which it takes from the root.
