# A section with strides was measured against a count that moved nothing

**Found by.** A tester of the clients, on the running system.

**How it showed.** At the edge of a domain, a halo exchange had `MPI_PROC_NULL` for its peer and a section that was shorter than its count. The job ended with `MPI_ERR_BUFFER`.
So did a receive whose count was larger than its section, although the message fitted. That took `mpi_f08`, or a pointer. Both had worked at `1c29f27`.

**Cause.** The library made a datatype of the whole count for every section with strides.

**Fix.** It makes none if there is no peer. The count of `MPI_Recv`, `MPI_Mrecv` and the receive of `MPI_Sendrecv` is cut to the items that fit into the section, so a longer message is `MPI_ERR_TRUNCATE`. That needs room for one item, and a positive extent.
Other receives that reach outside their section, which the standard forbids, are still refused.

**Test.** `languages.fortran.Sections.a_count_that_only_seems_to_reach_outside_a_section` and `such_a_count_of_a_derived_datatype`.

**Cost.** None.

**What failed on the way.** At first only the counts of predefined datatypes were cut. A tester who tried to break the fix found that a receive of a derived one into a pointer's `p(1,1:n)` ended the job,
now that such calls get descriptors under `mpif.h` and `use mpi`.

**Review.** Of the first form: that tester reran the reproduction, and tried `MPI_Recv` and `MPI_Mrecv` with counts of up to `huge(0)`, `MPI_BYTE`, `MPI_2INTEGER`, the status's count, and `MPI_PROC_NULL` in nonblocking,
persistent and replacing calls. All were right. The same tester wrote the part for derived datatypes.
Another compared 20,000 random receives into a strided section under each interface with receives into a contiguous array. They had empty, contiguous, vector, indexed, subarray, resized and interleaved datatypes,
overstated counts, and `MPI_Recv`, `MPI_Mrecv` and `MPI_Sendrecv`. The data and the status's count were always the same, and `MPI_DATATYPE_NULL` gave an error.
