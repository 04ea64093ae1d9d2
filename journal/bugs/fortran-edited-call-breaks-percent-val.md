# A call with %VAL failed once mpifort had edited it

**Found by.** A tester who tried to break the fix of [fortran-right-sections-refused](fortran-right-sections-refused.md).

**How it showed.** Under `mpif.h`, `MPI_Allreduce(p(i:), %val(address), ...)` ended the job with `MPI_ERR_BUFFER`. It works at `1c29f27`.

**Cause.** The section of a pointer gave the call an interface with descriptors. The compiler still passed the bare address, and the library read the data there as a descriptor.

**Fix.** A call with `%VAL`, `%REF` or `%LOC` is not edited.

**Test.** `languages.fortran.EditedSources.an_address_that_is_passed_by_value`.

**Cost.** Such a call is not mended if its other buffer is one that [the compiler passes wrongly](fortran-compiler-hides-the-fault.md).

**What failed on the way.** Nothing.

**Review.** A tester ran `%VAL (...)` in capitals beside a pointer of a derived type, and `%ref` of a section of a pointer, under each interface. None was worse than at `1c29f27`.
Under `mpi_f08` the call with `%VAL` ends the job with an error, as it did there.
