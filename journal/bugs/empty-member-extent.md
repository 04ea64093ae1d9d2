# A struct with an empty member has another extent than in MPICH

**Found by.** A tester of the MPI interface.

**How it showed.** Take a struct of an `int`, and of `MPI_Type_contiguous(0, MPI_DOUBLE)` at offset 8. Its extent is 4 in Sluice
and 8 in MPICH 4.0.2. A program that sends an array of these, and has only been tried on MPICH, gets other data.

**Cause.** The standard defines a struct's type map as its members' entries, each moved by its displacement, and takes the
bounds from those entries and from markers. An empty type has neither, so the map is that of the `int` alone. MPICH counts the
member's displacement as a bound all the same. The tester found that Open MPI gives 4.

**Fix.** The code is right and stays as it is, since the standard leaves no choice. As with [a resized
member](resized-member-extent.md), MPICH's extent would give wrong data to a correct program that makes the same calls, and an
error would refuse it. [docs/mpi.md](../../docs/mpi.md#where-the-standard-leaves-a-choice) names the difference, and how to
avoid it.

**Test.** `an_empty_member_adds_no_bounds_to_its_struct` in `tests/mpi/datatypes.c`.

**Cost.** None.

**Review.** The reproduction still shows the difference from MPICH. The reasoning was only read, and agrees with the standard's
definition of a type map.
