# A call of check(ierror) after MPI_Irecv hid a request on the compiler's copy of points%x

**Found by.** An independent tester of the fix of [request-on-a-stack-copy](request-on-a-stack-copy.md).

**How it showed.** If the request was a module's variable, the data was lost with exit code 0. The other way round, a right procedure that copied its request into a list, for a helper to wait on, was refused.

**Cause.** Any later call was taken to complete a shared request, and only a call that named it to complete a dummy one.

**Fix.** A procedure may complete a request only if it waits, lies in another source, or calls such a one. Any statement that uses a dummy request makes it known to later calls.
A shared request with `check` in another source [stays open](fortran-stack-copy-beside-a-wait.md).

**Test.** `languages.mpifort.Compiling.no_later_call_makes_a_request_on_a_copy_safe`.

**Cost.** None.
