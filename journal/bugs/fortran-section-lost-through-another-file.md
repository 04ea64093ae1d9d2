# A section was lost in silence if its request was made in another file

**Found by.** A tester who tried to break the fix of
[fortran-library-packing-of-deferred-strings](fortran-library-packing-of-deferred-strings.md).

**How it showed.** `call post(cube(2,:,:), request)`, with the `MPI_Irecv` in a file of its own, left the face as it was. Our
`mpifort -O2` had compiled both files. Before that fix the job had ended with an error.

**Cause.** `mpifort` added `-fno-inline-arg-packing` only for sources that name a nonblocking call. But the copy is made in the
caller's file.

**Fix.** It adds the option for all sources that copy sections, unless they copy arrays of strings.

**Test.** `languages.fortran.Sections.a_face_that_is_passed_to_a_procedure_in_another_file`.

**Cost.** [About 6 ns](fortran-packed-copies.md) in each call that may have to copy an array, again in all files.

**Review.** The reproduction passes. A face that went from one submodule to another ended the job with the error, and a contiguous
one arrived, in parallel builds by CMake with Make and with Ninja. 112 programs that pass sections of strings of deferred length,
of classes and of components were built at `-O1` with `gfortran` and with `mpifort`. They printed the same, apart from two that
printed rubbish with both. None of 823 sources of ScaLAPACK was refused, and MPICH's three Fortran suites pass as many tests as
before.
