# A procedure sent other data if it was given an expression and made a further call of MPI

**Found by.** The author of [the rule to fail closed](../fortran-fail-closed.md), by reading.

**How it showed.** `call post(a + 1)` of an allocatable array, with `MPI_Issend` and then `MPI_Barrier` in `post`, delivered other numbers and exited with 0.

**Cause.** `mpifort` left copies on the heap to the library. That sees their `free` only if no other kind of call has come since the request.

**Fix.** Such a copy is refused like a long one on the stack, as the manual already said. So is a function's result that gfortran frees.

**Test.** `languages.program_units.ProgramUnits.a_copy_on_the_heap_is_refused_for_a_procedure_that_sends_it`.

**Cost.** The call is also refused if the procedure waits for its send, which used to work.
