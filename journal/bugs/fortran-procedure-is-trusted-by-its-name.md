# mpifort trusted any procedure called omp_*, free, log or the like

**Found by.** An independent tester of the Fortran layer, for `omp_*`. The other names came from reading.

**How it showed.** `call omp_post(points%y)` built, never got its message, and exited with 0.

**Cause.** Calls were taken for the compiler's own by their names alone. That also hid bindings and dummy procedures with the name of a function of C's library or of a word of the listing, such as `switch`.

**Fix.** Such a name is the compiler's only if the source declares no procedure, binding or label with it. Words of the listing are told from names while these still have their numbers.

**Test.** `languages.program_units.ProgramUnits.no_name_is_trusted`.
