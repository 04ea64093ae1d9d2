# A section with strides was measured against a count that moved nothing

**Found by.** A tester of the clients, on the running system.

**How it showed.** At the edge of a domain, a halo exchange had `MPI_PROC_NULL` for its peer and a section that was shorter than its count. The job ended with `MPI_ERR_BUFFER`.
So did a receive whose count was larger than its section, although the message fitted. That took `mpi_f08`, or a pointer. Both had worked at `1c29f27`.

**Cause.** The library made a datatype of the whole count for every section with strides.

**Fix.** It makes none if there is no peer. The count of `MPI_Recv`, `MPI_Mrecv` and the receive of `MPI_Sendrecv` is cut to the section if the datatype is predefined, so a longer message is `MPI_ERR_TRUNCATE`.
Other receives that reach outside their section, which the standard forbids, are still refused.

**Test.** `languages.fortran.Sections.a_count_that_only_seems_to_reach_outside_a_section`.

**Cost.** None.

**What failed on the way.** Nothing.
