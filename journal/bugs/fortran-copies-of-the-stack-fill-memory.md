# Sends from a local array took a copy each

**Found by.** A tester who tried to break the fix of [fortran-implicit-interface-loses-section](fortran-implicit-interface-loses-section.md).

**How it showed.** A rank that sent each of 64 columns of a local array 1,000 times grew to 3.1 GB. It had needed 0.1 GB before there were such copies.

**Cause.** Requests shared copies through a table of 61 places, chosen by the address. Columns that met in one place displaced each other.

**Fix.** Every address and length has a place of its own, for as long as its copy lives. The same rank now needs 0.11 GB.

**Test.** `languages.fortran.Sections.local_arrays_that_are_sent_many_times_are_copied_once`, which also cancels half of its sends.

**Cost.** One more allocation for each copy, which was not timed. A copy still includes the gaps of its datatype, so each row of a local matrix that is sent with a vector type takes up to 64 KiB.

**What failed on the way.** Nothing.

**Review.** A tester read the code for the order of its locks, and ran its test, but tried nothing else.
