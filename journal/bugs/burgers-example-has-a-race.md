# OpenCoarrays' Burgers example fails in some runs

**Found by.** A run of OpenCoarrays' own tests, where `coarray_burgers_pde` failed a fifth of the time or more on one node. MPICH passed 25 of 25.

**Why it is no bug.** We read the example's `global_field.F90` at commit 30a10e52 of that project. Its domain is periodic, so the first and the last image read each other's
boundary value. But its `sync images` pairs only images whose numbers differ by one, so with over two images nothing orders those two directly.
It also assigns a field and only then synchronises, so a neighbour may still be reading the old values. Fortran forbids both, and the result depends on timing under any library.

We did not run a mended copy of the example.

**Test.** None of its own, since nothing was changed.

**Review.** Agreed, by an independent tester who read the same file. In `synchronize` the first and last images each name one neighbour, while `x` and `xx` read across the ends. So with over two images the program is not a legal one,
and no promise covers its result. That first race is enough; the second depends on the main program, which the review did not read. That a race is what made those runs fail remains an inference.
