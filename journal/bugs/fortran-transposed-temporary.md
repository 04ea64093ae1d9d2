# A nonblocking send of the transpose of a temporary sent garbage

**Found by.** A tester of the clients, on the running system.

**How it showed.** `MPI_Issend(transpose(cshift(a,1)), ...)` and `MPI_Issend(transpose(points%x), ...)` delivered wrong values without an error. With an operand on the
heap, the job ended with the error for a discarded buffer.

**Cause.** The library knew a temporary by its lower bound of 0. But for `transpose` gfortran 12 only swaps the operand's strides, and gives bounds that say nothing.
For `transpose(points%x)` it even passes the whole points, to any procedure, so blocking calls were wrong too.

**Fix.** `mpifort` finds these expressions in the intermediate code, and compiles the call with the buffer in parentheses. That is an ordinary temporary with the right
values, which a send copies and a persistent call refuses. For code that `mpifort` did not compile, the library copies any transposed array that a request reads once.
It refuses none, since a procedure's dummy argument may have such strides.

**Still open.** Where `mpifort` does not edit the call, `transpose(points%x)` is still wrong: nothing tells it from `transpose(points)`. There a persistent call
on a transposed temporary on the stack also goes unseen.

**Test.** In `languages.fortran`, `test_expressions_that_the_compiler_passes_like_variables` and `test_a_transposed_temporary_in_a_program_that_was_built_against_mpich`.
`test_a_transposed_component_in_a_program_of_mpichs` is expected to fail.

**Cost.** A call on `transpose(a)` copies the array, and a nonblocking one does so twice. `MPI_Send_init(transpose(a), ...)`, which the standard forbids, used to work and is now refused.

**What failed on the way.** Asking for the lower bound of a strided array too would not do: the transpose of a function's result begins at 1, and that of a variable may begin at 0.
Parentheses around a function's allocatable result were tried too, and taken out: that call ends with a clear error, which a test demands, and gfortran 12 crashes on
them if the result has strings of deferred length.

**Review.** The reproduction passes. So did a freed send of `transpose(matmul(m,m))` between three ranks, with small pools and send limits. The parentheses were
put into a copy that [could find other files](fortran-edited-copy-finds-other-files.md). The library's test of the strides was only read.
