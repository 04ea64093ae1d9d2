# A nonblocking call on a class's strings can crash gfortran 12

**Found by.** A tester of client programs.

**How it showed.** A file did not compile with our `mpi` module, but with an internal error of the compiler. It compiles on
`1c29f27` and with MPICH's `mpi` module. MPICH's `mpi_f08` has the same crash.

**Cause.** It takes a component that is an array of strings of deferred length. One procedure passes that of a `class` argument to
an argument of assumed rank, and a later one passes that of another variable without a descriptor. The compiler gives the second
call the first one's length, by an expression that names the other procedure's argument. It does so without MPI too.

**Fix.** `mpifort` [gives a call on such strings an interface that takes addresses](../../docs/fortran.md#gfortrans-traps),
under `mpi_f08` too. A strided section of them keeps its descriptor, which it needs.

**Test.** `languages.fortran.Sections.strings_of_deferred_length_in_a_class`.

**Cost.** Such a source is read a third time.

**Review.** Its test passes. But [`-Werror=implicit-interface` failed the edited call](fortran-edited-copy-fails-the-build.md).
