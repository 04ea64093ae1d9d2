# Other people's test suites

This is a record of runs, which is not kept up to date.

`make test` runs these as Debian built them against MPICH, with the default pool and with 16 KiB, on one
node and on several ([tests/outside](../tests/outside/test_debian.py)):

| Program | Result | Overflows with 16 KiB |
|---|---|---|
| NetPIPE in integrity mode: ping-pong, preposted, synchronous, both ways, stream | 38 sizes pass in each | the stream does; the others have one message under way |
| ScaLAPACK's LU, Cholesky and QR on Debian's inputs | 240, 432 and 352 pass, none fails | no: the matrices are too small |
| the same on matrices of up to 301 rows | 12, 12 and 24 pass, none fails | yes |
| the BLACS testers for C and for Fortran | 28,618 pass in each, none fails | yes |
| a program on parallel HDF5, with contiguous, chunked and compressed datasets | its file equals MPICH's by `h5diff` | yes |

Whether a message arrives before its receive is a race. So where the table promises an overflow, the test preloads
[an `MPI_Recv`](../tests/outside/late_receiver.c) that is late for one message that the pool cannot hold.

The suites below are not in this repository, and were run by hand at commit 269f95e. Unless it says otherwise, each was run
in four ways: on one node and on local nodes, each with the default pool and with 16 KiB. No test was changed.

## MPI-IO

MPI-IO has been replaced since then, so the tests that use files were run again on it, on one node and on local nodes with 16 KiB.
Every one that passed before still does, but for `syshints`, which needs `ROMIO_HINTS`.

| Suite | Pass |
|---|---|
| MPICH 4.0.2's `io`, and the same in `f77`, `f90` and `cxx` | 102 of 102 |
| its `errors/io` in three languages; the one left needs windows | 6 of 7 |
| ROMIO's own tests | 34 of 35 |
| HDF5's parallel programs, less a few long ones: 1.10.8, and 1.14.5 | 9 of 9, and 10 of 10 |
| PnetCDF 1.12.3's tests and examples in C, less six that we could not run | 94 of 94 |
| mpi4py 3.1.4's modules for files and datatypes | 73 of 73 |

## MPICH 4.0.2's test suite

These are the entries of its `testlist` and `testlist.dtp` files, built against MPICH. The counts are the same in all four ways,
and nothing hung. The last column counts the entries that overflowed the pool of 16 KiB on local nodes.

| Folder | Entries | Pass | Left | Overflow |
|---|---|---|---|---|
| `pt2pt` | 147 | 147 | | 44 |
| `coll` | 201 | 201 | | 77 |
| `comm` | 45 | 44 | 1 | 0 |
| `group` | 5 | 5 | | 0 |
| `topo` | 18 | 18 | | 0 |
| `datatype` | 73 | 72 | 1 | 4 |
| `io` | 29 | 29 | | 2 |
| `threads/comm` | 12 | 12 | | 0 |
| `errors/io` and `errors/topo` | 4 | 4 | | 0 |
| `errors/comm` | 20 | 8 | 12 | 0 |
| `f77/io` and `cxx/io` | 51 | 51 | | 0 |
| the rest of `f77` | 62 | 62 | | not counted |
| the rest of `cxx` | 45 | 43 | 2 | not counted |
| `f90`, those that are not generated from `f77` | 14 | 12 | 2 | not counted |
| `f08` | 88 | 86 | 2 | 1 |

Twelve of the entries in `pt2pt`, `coll` and `datatype` test large counts and large datatypes, with messages of up to 8 GiB.
Eleven of them pass. The language folders were built without their `rma` and `spawn` tests, `f90` and `f08` also without `io`, and `f08`
without `ext`. Of the suite's other folders, only two tests of generalized requests in `threads` were run, and both pass.

| Left | Why |
|---|---|
| `large_count` | It expects the count that it gives `MPI_Status_set_elements` to mean whole datatypes, as it does in MPICH. The standard says that `MPI_Get_elements` must return that same count. Sluice follows the standard, as Open MPI does. |
| `cmsplit_type` | One part of it splits by `MPIX_COMM_TYPE_NEIGHBORHOOD`, an extension of MPICH's, and gets `MPI_ERR_ARG`. Built with Sluice's `mpicc`, whose header lacks that name, the test leaves that part out and passes. |
| `comm_create_nullarg`, `comm_create_group_nullarg`, `comm_split_nullarg`, `comm_split_type_nullarg` | They duplicate the world, set `MPI_ERRORS_RETURN` on the world afterwards, and expect it to apply to the duplicate. Sluice reports the error class that they expect, but through the fatal handler that the duplicate inherited, as the standard says. |
| five named `too_many_...` | Not run. They make communicators until none is left, and Sluice has about two billion. |
| `subcomm_abort`, `subcomm_abort2`, `intercomm_abort` | Not run. They need an option of MPICH's launcher that lets a job survive `MPI_Abort`. |
| `redscatblk` in `cxx` | It looks for an in-place result at the rank's own block of the buffer, where one of MPICH's algorithms happens to leave a copy. MPICH fails it too when told to use recursive halving or doubling. The suite's C version looks at the start, as the standard says, and passes. |
| `distgraphcxx` | It does not compile against MPICH's C++ bindings. |
| `fandcattrf90`, `attrlangf90`, `fandcattrf08`, `attrlangf08` | They use windows. |

## mpi4py

Versions 3.1.4 and 4.1.2 were built with Sluice's `mpicc`, and each module of their test suites was run as a job of 3 ranks.
Every test that fails needs something that Sluice does not support. The suites' messages are small, so only `test_util_pkl5`
and two of version 4's modules for collectives overflowed the pool of 16 KiB.

| | 3.1.4 | 4.1.2 | Tests |
|---|---|---|---|
| **Pass** | **1,161** | **1,663** | |
| **Fail** | **13** | **67** | |
| need spawning | | 40 | `test_spawn` |
| need to connect or disconnect | 5 | 4 | `test_dynproc`, and `testDisconnect` in version 3's `test_exceptions` |
| need windows | 8 | 12 | some in `test_msgspec` and `test_util_sync` |
| need sessions | | 9 | seven in `test_errhandler` and `test_objmodel`; the modules `test_session` and `test_exceptions` do not load, and count as one each |
| need partitioned messages | | 1 | the module `test_p2p_buf_part`, which does not load |
| need the fault-tolerance extension | | 1 | `testIAgree` in `test_ulfm` |
| **Skip themselves** | **228** | **324** | |
| need windows or sessions | 142 | 246 | |
| need spawning | 40 | | |
| need MPI-4.1 or the fault-tolerance extension | | 7 | |
| need another number of ranks, Python 2, or Python packages that were not installed | 46 | 71 | |

Three modules can wait for ever after they have met something unsupported:

- When `MPI_Open_port` fails on one rank of `test_dynproc`, the others wait for that rank. `--on-deadlock abort` ended those jobs.
- Without the fault-tolerance extension, mpi4py stands in `MPI_Iallreduce` for `Iagree`. `testIAgree` then calls collectives in
  different orders on different ranks, which is an error. On one node that also deadlocked the job and took the next four tests
  with it, so version 4's counts there are 1,660, 71 and 323.
- On one rank, version 4's `test_util_pool` spawns from a thread of its own, and waits for the result after that thread has failed.
  With more ranks it skips itself. Both suites were run on one rank too, where nothing else new fails.

## HDF5 1.10.8's parallel tests

All 13 programs pass, linked with Debian's `libhdf5-mpich`. Twelve were run on 6 ranks: `testphdf5`, `t_mpi`, `t_bigio`,
`t_cache`, `t_pread`, `t_pshutdown`, `t_prestart`, `t_init_term`, `t_shapesame`, `t_filters_parallel`, `t_pflush1` and `t_pflush2`.
`t_cache_image` takes minutes of processor time on each rank, so it was run on 2 ranks, with its input files made once beforehand.

`t_pflush1` is meant to exit without `MPI_Finalize`, and `t_pflush2` then checks what it had flushed. Sluice reports that exit as a failed job, and
a rank that is still closing its file may print that it got the job-fatal error.

## OSU micro-benchmarks 7.4

These were run earlier, at commit 3c486c0. The 42 point-to-point, blocking and nonblocking collective and start-up
programs all run. The 38 that can validate their data pass with `-c` at every size from 4 B to 1 MiB.
The one-sided programs need unsupported functions. The neighbourhood and persistent collective programs
did too at the time, and have not been run since. The congestion ones were not built.
