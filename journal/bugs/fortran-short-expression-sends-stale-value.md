# An expression that was sent as bytes, or was a string, still sent a later value

**Found by.** A tester who tried to break the fix of
[fortran-scalar-expression-sends-stale-value](fortran-scalar-expression-sends-stale-value.md).

**How it showed.** `MPI_Issend(i + 1, 4, MPI_BYTE, ...)` compiled, and delivered other values without an error, in all three
interfaces. `mpifort` also let through every string expression, such as `a // b`, in any nonblocking call.

**Cause.** `mpifort` passed any number in a send, trusting the library to copy it. The library did so only for a count of 1 and a
basic datatype. And `mpifort` did not know the compiler's names for temporary strings.

**Fix.** A nonblocking send of up to 32 contiguous bytes sends a copy, whatever its count and datatype. A longer string on the stack was
refused by `mpifort`, and is [now copied too](fortran-implicit-interface-loses-section.md).

**Test.** `languages.fortran.Sections.short_expressions_of_any_datatype`.

**Cost.** Those short sends now have [the cost of a copy](fortran-scalar-expression-sends-stale-value.md) too.

**Review.** The reproduction passes. Short sends of seven datatypes with gaps, shifts, reversed or repeated parts and negative or
empty extents delivered what MPICH does. Named strings and substrings compile. Found were [harmless calls that were
refused](fortran-harmless-calls-refused.md), and [a C pointer that stands for its target](fortran-c-pointer-sends-its-target.md),
which is older than this fix.
