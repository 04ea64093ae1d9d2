# A nonblocking send of a scalar expression sent a later value

**Found by.** The developer of the Fortran layer, while looking for more faults like [the lost
sections](fortran-implicit-interface-loses-section.md).

**How it showed.** A rank started 300,000 calls of `MPI_Isend(i + 1, ...)` while its receiver slept. About 30,000 messages
arrived with other values, and every call succeeded. The standard forbids the call, but it works as long as a message is copied
at once.

**Cause.** The compiler keeps the value on the stack, only until the call returns. Beyond the send limit, or in a synchronous
send, Sluice reads the buffer later. In all three interfaces the argument looks like a variable.

**Fix.** A nonblocking send of [up to 32 bytes](fortran-short-expression-sends-stale-value.md) sends a copy, which the request owns. So does any nonblocking call
that sends [from the stack](fortran-implicit-interface-loses-section.md). Our `mpifort` refuses to compile a persistent request on a scalar expression. In code that it did not compile, those others [stay
unseen](fortran-implicit-interface-loses-section.md).

**Test.** `languages.fortran.Sections.scalar_expressions`.

**Cost.** One allocation of 48 bytes and about 60 ns for each such send.

**Review.** 27 kinds of expression were compiled in each interface, and sends were freed with `MPI_Request_free` from several
threads. A number that is sent as bytes, and any string, [still sent a later
value](fortran-short-expression-sends-stale-value.md).
