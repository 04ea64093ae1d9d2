# With `-fdefault-integer-8`, the `MPI_IN_PLACE` of `mpif.h` was taken for data

**Found by.** A tester who tried to break the fix of [fortran-compiler-hides-the-fault](fortran-compiler-hides-the-fault.md).

**How it showed.** A program with `mpif.h` was built with that option, and gave MPI only `integer(4)`. Its `MPI_Allreduce` in place had a wrong result, and no error. So it has at `1c29f27` and on MPICH. The two modules were right.

**Cause.** The library knows the markers by their places in a common block. `mpif.h` is compiled with the program's options, so its markers grew to eight bytes and moved.

**Fix.** `MPI_BOTTOM` and `MPI_IN_PLACE` have the kind 4, which also keeps `MPI_STATUS_IGNORE` in its place. Only `MPI_ERRCODES_IGNORE` still moves, which only spawning uses, and Sluice has none.
A binary that was built with MPICH's `mpif.h` has its `MPI_IN_PLACE` where other programs have `MPI_STATUS_IGNORE`. That is never a buffer, so as a buffer the library takes it for `MPI_IN_PLACE`.
The `MPI_STATUS_IGNORE` of such a binary is still filled in like any status, as on MPICH.

**Test.** `languages.fortran.Answers.the_markers_of_mpif_h_with_default_integers_of_eight_bytes`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** A tester reran the reproduction, and used `MPI_IN_PLACE` and both markers for statuses beside four common blocks of the program's. It was built with our `mpifort` and with MPICH's, under `mpif.h` and `use mpi`,
with and without `-fdefault-integer-8`, and with three other sets of options. All results were right. With `mpif.h` and that option, the linker warns that the sizes of the markers' blocks differ.
