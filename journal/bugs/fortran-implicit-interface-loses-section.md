# Without an interface, the compiler's copy of a section is all that MPI sees

**How it showed.** In a binary that was built with MPICH's `mpif.h` or `mpi` module, `MPI_Irecv(cube(2,:,:), ...)` followed by `MPI_Wait`
leaves the face as it was. So does `MPI_Irecv(points%x, ...)` with our `mpif.h`. The standard forbids both calls. In such a binary, a
blocking call also gets wrong elements from a pointer to a component, if the pointer was assigned in another procedure. Open MPI does too.

**Cause.** For a call without an interface, gfortran passes the address of a contiguous copy, and frees the copy on return. gfortran 12
fills that copy wrongly from such a pointer, for any subroutine and not only for MPI's.

**Still open.** The library gets a bare address, the same as for a whole array. Our `mpifort` [sees the copies](fortran-packed-copies.md)
that gfortran's library makes. But the compiler copies a component in line, and in an optimised binary of MPICH's it copies sections
in line too. For the pointer, we would have to replace a function of gfortran's library in binaries of any version of the compiler, and
trust a field of the descriptor that the library itself never reads. That could break calls that have nothing to do with MPI, and has not been tried.

**Test.** `nonblocking_receive_into_a_component_under_mpif_h`, `nonblocking_under_mpichs_mpif_h`,
`nonblocking_under_mpichs_mpi_module` and `pointer_to_a_component_under_mpichs_mpi_module` in
`languages.fortran.Sections`, which are expected to fail.

**Cost.** None.
