# From `-O1` on, a nonblocking send of `matmul(a, b)` sent garbage

**Found by.** A tester of the clients, on the running system.

**How it showed.** `MPI_Issend(matmul(a,b), ...)` delivered wrong values without an error. With allocatable operands, the job ended with the error for a discarded buffer.

**Cause.** gfortran's front end inlines `matmul` into a variable of its own, whose lower bound is 1. So the library took it for the program's array.

**Fix.** `mpifort` puts a request's buffer in parentheses if it is one of the optimiser's variables, as it does for [other such expressions](fortran-transposed-temporary.md).
If it cannot edit the call, it refuses the source and asks for them. In code that it did not compile, the library copies only up to 64 KiB that lie on the stack.

**Test.** In `languages.fortran`, `test_expressions_that_the_compiler_passes_like_variables` and `test_an_optimised_expression_that_cannot_get_parentheses`.

**Cost.** Two copies of the product.

**What failed on the way.** `-fno-frontend-optimize` and `-finline-matmul-limit=0` would change all of the file's code, and a user's own options would undo them.

**Review.** The reproduction and the tests pass. The rule that finds the optimiser's variables was only read.
