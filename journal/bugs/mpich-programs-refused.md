# Programs that work on MPICH were refused

**Found by.** A tester of the MPI interface.

**How it showed.** Each of these worked on MPICH 4.0.2 and ended the job here: `MPI_PROC_NULL` as a neighbour in
`MPI_Dist_graph_create_adjacent`, a subarray of an array of size 0, a negative colour, a message of no items of
`MPI_DATATYPE_NULL`, `MPI_Error_class(MPI_ERR_LASTCODE)`, and `MPI_Session_init` with `MPI_ERRORS_RETURN` before `MPI_Init`. And
`UFS:image.dat` opened a file of that very name.

**Cause.** The checks followed the letter of the standard where MPICH is lenient. Unsupported functions ignored an error handler
among their arguments, and a prefix was known only in small letters.

**Fix.** All now work. So do `MPI_Type_create_darray` with a size of 0, and the handler that `MPI_Comm_create_from_group` is
given. `MPI_Session_init` still fails, but returns. `MPI_ERR_LASTCODE` is its own class, as the standard says of every class;
MPICH gives 127. The null datatype stays an error in collectives, packing and files, and `MPI_PROC_NULL` in the other
constructors of graphs, since MPICH refuses them or crashes.

**Test.** `tests/mpi/mpich_leniency.c`, `tests/mpi/special/unsupported.c` and `files.names.a_prefix_may_be_in_capitals`.

**Cost.** One comparison for each point-to-point call.

**Review.** The reproduction's cases pass, but for [the empty member](empty-member-extent.md). On 4 ranks, the results were
those of MPICH 4.0.2 for 72 subarrays and distributed arrays with sizes of 0 and 3, three neighbourhood collectives with
`MPI_PROC_NULL`, four splits with negative colours, and persistent and truncated messages of the null datatype. The empty types
did no harm as file views.
