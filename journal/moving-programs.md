# Moving programs that Sluice had never run

A model installed Sluice by the manual's CMake recipe, put its `bin` in `PATH`, and built or installed these. Each ran with 4 or 8 ranks on one node and on 4, and most also on 3 nodes with a
pool of 16 KiB. The reference is MPICH 4.0.2, or conda's 4.3.2. Inputs were small, so that a run took seconds.

| Program | Came by | Compared |
|---|---|---|
| LULESH | CMake's `FindMPI` | final energy |
| AMG, miniAMR, CoMD, Graph500, SW4lite, HPC Challenge with HPL | `make` and the wrappers | iterations, blocks, energy, edges, error norms; their own checks |
| CloverLeaf, SNAP with OpenMP, RAMSES | `mpif90` | the error, iterations and kinetic energy, as far as they print them |
| 23 of the Parallel Research Kernels: C and `mpi_f08`, with messages, windows, shared memory, OpenMP and coarrays | the wrappers | their own checks |
| PSBLAS; Intel's benchmarks MPI1, NBC, RMA and EXT | Autoconf; `make` | iterations, but only among Sluice's three runs; that they finish |
| IOR, with collective MPI-IO | Autoconf | its own check |
| BAGEL; NWChem, on windows | Debian's binaries | energies to 6 or 7 decimals |
| Meep with parallel HDF5; ADIOS2 | conda-forge, from Python | a flux to 10 digits; a sum of what was read back |

No answer differed, and `mpifort` refused no call. These failed, but not through Sluice:

- NWChem aborts under Debian's MPICH with 4 ranks, so its reference is a run of one rank.
- 30 of 2DECOMP&FFT's 34 tests pass with 32 ranks under CTest. Three miss their tolerance, as they do with MPICH. `grad3d` outlasted our 20 s on 16 shared cores.
- The Kernels' coarray stencil crashes in its own code, as it does with MPICH on 4 nodes.
- HPCG's CMake file takes MPI's libraries but not its headers, and was not run. Nor was conda's CP2K, which needs a newer glibc. We found no usable MPICH build of GROMACS or LAMMPS.

## What it found

- **[A busy hypervisor put jobs to sleep](stolen-time.md),** which was the only cliff that this noisy host let us see.
- **`mpiexec` refused flags that scripts for small hosts carry:** `--use-hwthread-cpus`, `--map-by :OVERSUBSCRIBE`, `--quiet`, `-perhost`, and `--bind-to core:overload-allowed`, for which it blamed another option.
  They are accepted now. `--mca` and `--map-by socket` stay refused, since ignoring them would change the network or the placement in silence.
- **Host files.** Of 11 ways to save one, only lone carriage returns were misread: a comment then hid all later hosts. A folder was called an empty file. Both are mended.
