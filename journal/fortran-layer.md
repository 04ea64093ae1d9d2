# A Fortran layer of our own

**Problem.** We used the modules and the `libmpichfort` of MPICH 4.0.2, which gave wrong answers for array sections and for
the indices of requests. The faults had to go for binaries that were built against MPICH, too.

**Decision.** `src/fortran` builds a library with the name and the symbols of MPICH's, so `sluice run` replaces both of a program's
MPI libraries. The library's entry points and the modules are generated from one table. A section becomes a datatype where one count
and one datatype describe the buffer, so a request can be freed or restarted like any other. Elsewhere it is copied, and the request owns
the copy.

**What failed on the way.** All of it concerns `MPI_Irecv(points%x)`, for which gfortran 12 passes a temporary.

| How the buffer is declared | Result |
|---|---|
| contiguous, as in Open MPI | every section becomes a temporary, so `MPI_Irecv(cube(2,:,:))` is lost too, unseen |
| assumed rank, with `bind(c)` | no temporary. But if `points` is allocatable or a pointer, the compiler adds the component's offset to the array's own address for good, which corrupts the program |
| `class(*)` of assumed rank | no temporary, but the component's offset is missing, and an argument of `type(*)` does not compile |
| assumed rank, as in MPICH | strides are seen. A component is a temporary, but only a temporary has a lower bound of 0 |

We chose the last, and refuse a temporary that a request would write. We compared the lower bounds of 43 kinds of argument.
[docs/mpi.md](../docs/fortran.md#array-sections) names the three that look like a temporary and are none.

The `mpi` module gives descriptors only to calls that keep their buffers. A subroutine cannot use a module that declares its own name,
and profiling wrappers such as `subroutine mpi_send` do use that module.

**Review.** A tester built the Fortran tests of MPICH 4.0.2. The same ones pass before and after the change, whether built with our
`mpifort` or with MPICH's: 89 of 105 for `mpif.h`, 102 of 120 for `use mpi`, and 115 of 136 for `mpi_f08`. The others use windows or spawning,
or built in neither case. The argument types of the two `mpi_f08` modules were compared by a script, and differ in nothing that
Sluice supports. An attribute's callback now gets a copy of its extra state, and no longer the program's variable.
