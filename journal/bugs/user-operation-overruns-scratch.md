# A user's operation overwrote the heap

**How it showed.** A datatype named two members of a struct and was resized to the whole. An operation that assigned
whole structs wrote past its scratch space.

**Cause.** The last element had room only for the members that were named. The first had none for those before them
either.

**Fix.** Every element has room for its extent as well as its data. If its lower bound is up to 64 KiB above its
address, it has room from the address on.

**Test.** `test_assigning_whole_structs` in `tests/mpi/reduction_user_operators.c`.

**Cost.** Up to one extent more of scratch space for each of two operands. A user's operation is refused on a type whose
extent is over 64 GiB.

**Review.** The reproduction passes. An operation that assigns structs of 3 KiB, of which the datatype names 8 bytes in the
middle, was right in allreduces, scans and reduce-scatters of 1 to 2,401 elements.
