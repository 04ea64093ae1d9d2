# A short call that meant the target of a C pointer got the pointer

**Found by.** A tester who tried to break the fix of [fortran-c-pointer-sends-its-target](fortran-c-pointer-sends-its-target.md).

**How it showed.** Under `mpi_f08`, `MPI_Allreduce(c_loc(x), sum, 1, MPI_INTEGER, ...)` added up halves of addresses without an error. It had added up `x`, as it does on MPICH, although the standard
says otherwise. A `MPI_Sendrecv` of 8 bytes from one pointer and 16 into another changed for both.

**Cause.** `mpifort` took any constant count that fits a pointer's 8 bytes as a sign that the pointer is meant, and one such buffer decided for its whole line.

**Fix.** It takes only 8 of `MPI_BYTE`, 1 of `MPI_AINT` and a count of 0 for that, and only if every C pointer on the line has one of them. It refuses the other calls.

**Still open** is the refusal of a legal call that moves the pointer as 1 of `MPI_INTEGER8`. It cannot be let through safely. `MPI_Bcast(p, 1, MPI_INTEGER8, ...)` after `p = c_loc(n)` has the same text, and has
always moved `n`, on MPICH and at `1c29f27`, where the legal call never worked. It would then move an address without an error.

**Test.** `languages.fortran.Sections.a_call_that_may_mean_the_target_of_a_c_pointer_is_refused`. `a_c_pointer_as_an_integer_under_mpi_f08` there is expected to fail.

**Cost.** A call that means the target with exactly 8 of `MPI_BYTE` or 1 of `MPI_AINT` still gets the standard's answer, since a legal call has the same text.

**What failed on the way.** Nothing.

**Review.** A tester ran the test, and broadcast a C pointer on one rank as 8 of `MPI_BYTE` and as 1 of `MPI_INTEGER8` under each interface. Under `mpi_f08` the second is now refused,
although it is legal. At `1c29f27` it compiled, but such a call stood for the pointer's target there.
