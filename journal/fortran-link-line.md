# Why a Fortran program that CMake had built ran on MPICH

**Problem.** A Fortran program calls only `libmpichfort`, which is the system's, and which needs `libmpich.so.12`. Debian's
compilers link with `--as-needed`, so the program does not name that library itself. A `RUNPATH` applies only to the
libraries that a file names, so the loader found the system's MPICH. `sluice run` hid this, since it sets
`LD_LIBRARY_PATH`. Started alone or by another launcher, the program ran on MPICH without a word.

Our `mpifort` knew of that, and linked with `-Wl,--push-state,--no-as-needed -lmpich -Wl,--pop-state`. But CMake's FindMPI takes
a wrapper's line apart, and puts all `-Wl` options before all libraries. The two options then cancelled each other.

| Option | Result |
|---|---|
| `-Wl,-u,PMPI_Init` | Tried with GNU ld, gold and lld. All three still drop the library |
| The library inside one `-Wl` option | Not tried. CMake would put it before the program's objects, and so before any profiling library |
| `--disable-new-dtags`, for an `RPATH`, which is inherited | Not tried. It wins over `LD_LIBRARY_PATH`, and so ties a program to one copy of Sluice |
| `-Wl,--no-as-needed`, never undone | Works with all three linkers |

We chose the last. Its cost is that under CMake the program also names other libraries that it links and does not use.

The earlier test only read the variables that FindMPI had set. The new one builds and runs a program for each of the three
interfaces, and asks it which library it is on.
