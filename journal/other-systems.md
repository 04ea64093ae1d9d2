# Building on other systems, and running binaries with an RPATH

Tried as a new user would, bd9037a compiled only with Debian 12's x86 toolchain, and none of seven programs from conda-forge ran
under `sluice run`.

## The redirect is always on

conda and Spack give programs an `RPATH`, which beats `LD_LIBRARY_PATH`. We already shipped [an auditor](bugs/rpath-runs-on-mpich.md)
that beats both. Setting it only where needed was not built: the launcher sees `python` or a script, and cannot know what that will load.

A call into a library, in ns, over 10 million calls on a busy host, one run each:

| glibc | Plain | With an auditor | And `LD_BIND_NOW=1` |
|---|---|---|---|
| 2.28, conda-forge's build of RHEL 8's | 2.4 | 2.4 | 1.6 |
| 2.31, Debian 11 | 2.1 | **17.7** | 1.6 |
| 2.36, Debian 12 | 2.4 | 2.1 | 2.1 |

Before 2.35 any auditor sends lazily bound calls through the profiling trampoline. RHEL has the fix. So `sluice run` binds early on 2.29 to
2.33, and only there, since that makes a library with an unresolved function fail to load. No whole job has run on such a system.

Three things went wrong once every job had the auditor. All had been true of the recipe for other launchers too.

- **A rank without memory aborted** in place of returning an error. Under an auditor, each thread gets libstdc++'s thread-local block from
  `malloc` at its first exception. `MPI_Init` and our own threads now fetch it at once. Another thread of the program can still abort so.
  Forcing the block to be static was not tried, since `dlopen` from Python could then fail.
- **ARM's loader ignored the auditor,** because it accepts only version 2 of the interface. The emulated job showed that.
- **Valgrind and `ld.so ./program`** now meet [the limit on static thread-local storage](bugs/recipe-breaks-large-static-tls.md) under `sluice run`
  too. That stays, and is loud.

MPI 5's `libmpi_abi.so` is refused when the loader has opened it, and not when it searches, so a program may look for it in vain and go on.
A stub of that name was not shipped, since such a program would then find it.

## Toolchains

| Cause | Cure |
|---|---|
| glibc 2.28 and Linux 4.18's headers lack five functions and a dozen constants | our own numbers, the same on every system, with no detection |
| `posix_spawn` cannot close a range there | the helper closes it as it starts |
| `<linux/keyctl.h>` has a field named `private` | our own numbers |
| fmt 11 and 12 moved `join` and the format of `std::byte` | includes |
| OpenSSL 4 has no `OPENSSL_atexit`. The first environment had 3.6, and hid that | none is needed, since it imports no `atexit` |
| With Clang 19 every agent crashed: Intel's header aligns its key only if `LINUX` is defined, and GCC's stack had been lucky | `alignas` |
| A build by a newer GCC could not be loaded beside the system's older libstdc++. A `-L` in `LDFLAGS` hid our private copy, and GCC 14 calls a new function | our folder comes first, and we define that function |
| GCC 12 for ARM has no `_Float16` in C++ | `__fp16` |

## ARM

qemu-user 7.2 was tried first. It refuses `PR_SET_CHILD_SUBREAPER` and seccomp, so no job started. Bending the product to an emulator would have been wrong,
so `tools/test-arm` boots Debian's kernel instead, and leaves no test out. One machine of 24 processors used only two cores of a busy host, and had soft lockups.
Twelve machines of one processor each needed 13 core-minutes in all.

An emulator on x86 does not reorder memory as ARM does, so the shared memory was read for that. Every operation there is sequentially consistent, but for these:

- The ring's relaxed loads are of the reader's own counter, are checked by a compare-and-swap, or follow an acquire of the same word. Room is handed back by release and acquire, also through `known_head_`.
- `is_in_call` is stored relaxed, before the mutex's release and a load of `needs_attention`. C++ does not order that store before that load. ARMv8 does: a release follows
  all earlier stores, and a sequentially consistent load does not pass it. On POWER it would need a fence.
- The rest are hints.

## libfabric 2

It has no provider `net`, so our advice is now `tcp`, which both versions have.

A stranger's flood took 70 to 688 MB in about half of all jobs, although we notice its first message and close the endpoint. The first guess was a call
for progress that never returns, but the source bounds that loop. The next was the closing itself, which drains the completions of the connections that are still open.
`shutdown()` would leave megabytes to be read, so the callers are reset with `connect(AF_UNSPEC)` before an endpoint is closed. Two of four jobs had grown before that, and none of 16 did after.

## What was run

With a pool of 16 KiB on three nodes, from an installed prefix and from the unpacked Debian package:

- conda-forge's mpi4py, h5py, netCDF4, petsc4py and DOLFINx print what they do on MPICH 5 (`make test-conda-packages`).
- Devito, from its source, has MPICH 5's wave field bit for bit in three halo modes.
- SPECFEM3D 4.1.1, built for MPICH 4.0, has MPICH's 12 seismograms bit for bit after 300 steps, through 274 and 316 recoveries.

The conda recipe was built with GCC 13, without PMIx and libfabric, whose headers were not at hand. The Spack recipe was built with Clang 19, in an environment that
develops it, with Debian's libraries as externals. GCC 14 and 15 were not tried.

## Still open

- Neither `make test-quick` nor the two other platforms have been timed on an idle machine. The quick tests took 298 s on 24 cores at a load of 100 to 145.
- `test_a_job_runs_without_automatic_cleanup`, which `make test-newest-gcc` runs, failed in its one run: MPICH 5's `mpiexec` died of SIGPIPE. With `-disable-auto-cleanup`
  and several hosts it did so in 58 of 60 very short jobs. With MPICH's own library one such job hung, so the fault is probably that launcher's. That test has since been [replaced](changed-tests.md), as LD3.
