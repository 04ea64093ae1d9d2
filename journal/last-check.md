# The last check of 0.2.0

Two testers who wrote none of the fixes checked `0443da8e`, after which only tests, their order and documents changed. They shared one host of 32 cores, whose load was 60 to 1,170, so they judged no promise of milliseconds.

| Check | Result |
|---|---|
| A million simulator seeds, from 4000000 | None failed, and every mark was reached. They had 113 million messages and 1.4 million recoveries |
| A recording check: 129 chosen scenarios, and seeds 91000 to 91039 | All kept their promises, with 366 faults, 2.6 million messages and 7,180 recoveries |
| Another, with a client of its own: seeds 860 to 879 | All kept theirs, with 136 faults. Its checker noticed all 318 forged records |
| The same, widened to full disks and full heaps | **Two of 60 jobs on a full heap failed.** One met [an open bug](bugs/full-heap-aborts-a-new-thread.md), and the other's client repeated a refused collective on one rank. The 102 other jobs passed. Of 284 promises, 160 were kept, 2 broken by those jobs, and 122 not judged |
| The 142 reproductions of the bugs of `bed7af62` | **Ten showed.** Nine are open bugs. The tenth is of a fixed one, and met [another](bugs/shutdown-just-after-the-end-reruns-the-job.md) |
| 102 seeded jobs with restarts, a third each over ssh, with `--join` and under Slurm | All gave the undisturbed result. No two attempts wrote at once, and no unfinished job exited with 0 |
| The main job with 4,096 ranks on 512 nodes, twice, each with over 100 recoveries and six pauses of 8 to 9.3 s | Every byte was right, and the digest was that of a calm run |
| The same with a node killed, or stopped for good | All 4,088 survivors had their error within 0.15 s, or after 16 s. That node's keeper lived on, so no lost host had to be noticed |
| The Fortran sweep of 11,484 cases, with gfortran 12 and 16 | None was wrong or crashed. 7,063 and 7,788 were right, and the others errors |
| SPECFEM2D and SPECFEM3D, and NAS class W under `mpif.h`, with both compilers | The seismograms equal MPICH's, and every kernel verifies |
| 119 command lines that follow the manual of `bed7af62`, with old and rebuilt programs | 115 give the same result. The other four have [their steps](../CHANGELOG.md) |
| Fortran programs that `bed7af62` built: 1,914 cases of the sweep | None that was right has changed. 155 give wrong data until they are rebuilt, against 187 before. Two of those, which are not legal Fortran, used to be errors |
| 27 reports of `bd9037a` and `bed7af62` | All open, and each text is the one that its own version printed |

The developers ran [`make test-100-ms`](bugs/recovery-over-100-ms.md#on-one-host), and once each the 47 tests of `make test-verdict` that `make test` leaves out. None of those failed; two are of open bugs that did not show.

The testers did not run the manual's recipes for installing, CMake, Meson and gdbserver, cuts among 512 nodes, or anything on several machines. What the fixes cost has [a page of its own](cost-of-the-fixes.md).

## Failures of outside programs that are not ours

- ScaLAPACK's `xslu` failed or hung in about half of its runs. `pslacon` reads an argument that nobody has set, so ranks take different branches. With it set to zero, as in later versions, 20 of 20 runs passed.
- PETSc's `-sf_type window` gives its error 56 with GAMG, and does so on MPICH too.
