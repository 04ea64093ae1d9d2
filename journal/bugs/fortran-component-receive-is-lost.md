# A nonblocking receive into a component was lost

**How it showed.** `MPI_Irecv(points%x, ...)` succeeded, left `points%x` as it was, and wrote the message into memory that had been freed.
A nonblocking send of a component read such memory.

**Cause.** gfortran 12 passes a copy of a component, which lasts only for the call. MPICH's `mpi_f08` promised that subarrays work.

**Fix.** `MPI_SUBARRAYS_SUPPORTED` is false. Beyond that, the library knows the compiler's copy by its lower bound of 0. It makes its own
copy of one that is sent. Where a request would write it, or read it at a later start, the call fails with `MPI_ERR_BUFFER`, names itself
and says to rebuild. That holds for `mpi_f08`, also if built against MPICH, and for our `mpi` module.

**Test.** `languages.fortran.Sections.temporaries_and_overruns_are_refused`, and the cases with `from%y` in the generated tests beside it.

**Cost.** A few rare arrays that begin at 0 are refused although they would work. So is any whole array that begins at 0, if the
compiler is older than gfortran 12. [docs/mpi.md](../../docs/fortran.md#array-sections) says what to pass instead.

**What failed on the way.** Two declarations avoid the copy, and gfortran 12 miscompiles both: see [the journal](../fortran-layer.md).

**Review.** The reproduction passes, and about 20 ways to name a component were each sent rightly, and refused in a receive. But the result of a function
that allocates it [is not known for a copy](fortran-compiler-hides-the-fault.md), and `MPI_Get_address`
[gave a copy's address](fortran-address-of-a-temporary.md). Under `use mpi`, a nonblocking call on a type with bound procedures no longer
compiles, as in Open MPI.
