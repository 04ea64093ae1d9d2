# `use mpi` did not link with `-fsecond-underscore`

**Found by.** A tester of the clients and connectors, on the running system.

**How it showed.** With `-fsecond-underscore`, `-ff2c` or `-fno-underscoring`, a nonblocking call gave "undefined reference to `mpi_irecv_fts__`". `1c29f27` links.

**Cause.** The entry points that our module uses for such calls had only one spelling.

**Fix.** They have all three that gfortran can make. [The markers](fortran-no-underscoring-loses-in-place.md) were mended with them, or the error would have become a wrong answer.

**Test.** `test_the_markers_under_each_spelling_of_names` in `tests/languages/test_fortran.py`.

**Review.** The reproduction passes, and the module links and runs with `-fno-underscoring`. `mpi_f08` links with neither that nor
`-fsecond-underscore`, as with MPICH, which is a clear error.
