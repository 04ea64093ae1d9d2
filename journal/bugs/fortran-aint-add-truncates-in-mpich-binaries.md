# MPI_Aint_add keeps 32 bits in a binary that was built with MPICH's mpif.h

**Found by.** The developers, who recorded it as the rest of a bug that they had fixed (fad71790).

**How it showed.** It is what remains of [fortran-aint-add-truncates](fortran-aint-add-truncates.md).

**Cause.** The compiler took the function for a default integer, so the program reads only half of the register with the result.

**Still open.** The library returns the right 64 bits. A program that declared the function passes the same arguments to the same symbol,
and gets the right answer, so the library cannot tell the two apart. Refusing results over 32 bits would refuse nearly every sound use.

**Test.** `languages.unseen_faults.OpenBugs.a_sum_of_addresses_in_a_program_of_mpichs`, which is expected to fail.

**Cost.** None.

**What failed on the way.** We looked at whether the caller's next instruction gives the fault away. It cuts the result short at
only 6 of 12 calls that gfortran compiled. And no reading of the program, however thorough, can be free of false alarms:

- `c = MPI_Aint_add(a, b)` without a declaration compiles to the same bytes as `c = transfer(MPI_Aint_add(a, b), 0)` with one,
  which is legal and must give the lower half. Stripped, and without a build ID, the two whole programs were equal byte for byte.
- A program that loses the upper half can still be right. `MPI_Aint_diff(MPI_Aint_add(base, 8), base)` gave 8 for a base of
  5,000,000,000, and such displacements are what the two functions are for.

**Review.** Only read. The argument holds: the library gets the same call from a right program and a wrong one, and the upper half
is lost in the program's own code.
