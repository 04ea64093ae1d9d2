# Without an interface, the compiler's copy of a section is all that MPI sees

**How it showed.** `MPI_Irecv(cube(2,:,:), ...)` followed by `MPI_Wait` leaves the face as it was, under `mpif.h` and in a binary that was
built with MPICH's `mpi` module. The standard forbids that call there. Also, a blocking call under `mpif.h` or `use mpi` gets wrong
elements from a pointer to a component, if the pointer was assigned in another procedure. Open MPI does too.

**Cause.** For a call without an interface, gfortran passes the address of a contiguous copy, and frees the copy on return. gfortran 12
fills that copy wrongly from such a pointer, for any subroutine and not only for MPI's.

**Still open.** The library gets a bare address, the same as for a whole array, so nothing at run time can see either fault. Interfaces
with descriptors mend both, and our `mpi` module has them for the nonblocking calls. Giving them to `mpif.h` or to the blocking calls
would stop profiling wrappers such as `subroutine mpi_send` from compiling, and MPICH's tests of profiling with them.
`-finline-arg-packing` and `-frepack-arrays` do not help.

**Test.** `nonblocking_under_mpif_h`, `nonblocking_under_mpichs_mpi_module` and `blocking_call_with_a_pointer_to_a_component` in
`languages.fortran.Sections`, which are expected to fail.

**Cost.** None.
