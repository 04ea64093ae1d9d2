# A struct with a resized member has another extent than in MPICH

**How it showed.** Take a struct of an `int` that is resized to 8 bytes, and a `double` at offset 8. Its extent is 8 in
Sluice and in Open MPI 4.1.4, and 16 in MPICH 4.0.2. A program that sends an array of these, and has only been tried on
MPICH, gets other data.

**Cause.** The standard says that resizing sets markers for the bounds, and that a type with such markers takes its
bounds from them alone. MPICH 4.0.2 keeps no markers, and takes the bounds of all members.

**Fix.** The code is right and stays as it is. No extent suits both a program that follows the standard and one that
leans on MPICH, and they make the same calls. MPICH's extent would give wrong data to the correct program, and an error
would refuse it. [docs/mpi.md](../../docs/mpi.md#where-the-standard-leaves-a-choice) now names the difference, and how
to write a type on which all agree.

**Test.** `a_resized_member_sets_the_bounds_of_its_struct` in `tests/mpi/datatypes.c` holds Sluice to the standard's
extent.

**Cost.** None.

**Review.** Measured again: the extent is 8 here and in Open MPI, and 16 in MPICH. docs/mpi.md says so, and the test exists.
