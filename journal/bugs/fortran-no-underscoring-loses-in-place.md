# With `-fno-underscoring`, `MPI_IN_PLACE` was taken for data

**Found by.** A tester of the clients and connectors, on the running system.

**How it showed.** A program with `mpif.h` that was built with `-fno-underscoring` linked and ran. Its `MPI_Allreduce` in place gave 0 for 3, and the job
exited with 0. `1c29f27` and MPICH do the same.

**Cause.** The library has each function under four spellings, but knew the common blocks that hold the markers under only one.

**Fix.** It defines and recognises the blocks without an underscore and in capitals too. A program that was linked with MPICH does not export such blocks, so they are
looked up in its file's table of symbols.

**Still open** if that program has been stripped. Its blocks then have no name anywhere, and the marker is an address like any other. Refusing every such program would
end those that use no marker, which are the only ones that ever worked on MPICH. No rule can do better. We built a program that reduces with `MPI_IN_PLACE`, and
a legal one that reduces a variable in a common block of its own, laid out like MPICH's. Stripped, and without a build ID, the two files were equal byte for byte.
The first must keep its receive buffer's value, and the second must get the variable's.

**Test.** `test_the_markers_under_each_spelling_of_names` in `tests/languages/test_fortran.py`. `test_the_markers_of_a_stripped_program_of_mpichs` there is expected to fail.

**Cost.** Up to eight more comparisons for each buffer and status.

**Review.** The reproduction passes. The markers were right with both wrappers under gold and lld, with `-no-pie`, hidden
visibility and `--gc-sections`, with the module, and in a shared library. They were [missed under `-flto` and under the
loader](fortran-markers-missed-in-the-symbol-table.md). The argument about stripped programs holds; it was only read.
