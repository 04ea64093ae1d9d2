# A Fortran request loses its data with no error if its buffer is the compiler's copy of points%x, handed on through two procedures, a type-bound one, or one that also waits for other requests

**Found by.** The author of the fix for the plain case.

**How it showed.** `call outer(points%x)`, where `outer` hands the argument to a procedure that calls `MPI_Irecv`, leaves `points` unchanged. It is what remains of
[request-on-a-stack-copy](request-on-a-stack-copy.md). The standard forbids the call. The same goes for a section that a `contiguous` dummy argument gets, and for any section in a source that cannot be
given `-fno-inline-arg-packing`.

**Cause.** A copy of constant size lies on the stack. One on the heap is seen only if the request is on its first element, and no other kind of call comes before it is freed.

**Fix.** A procedure keeps an array if it hands it to one that does, and nothing else in it could complete the request or do with a copy (`chains.awk`). The chain may cross
[any number of sources](../fortran-facts.md). A binding counts as the one procedure that the caller's source knows for it. A wait no longer excuses a procedure if it
cannot be for that request: the request is a dummy argument that no later statement has used. [Less plain procedures stay open](fortran-stack-copy-beside-a-wait.md).

**Test.** In `languages.across_sources.AcrossSources`: `a_copy_that_is_handed_on_to_a_request_is_refused`, `a_copy_for_a_bound_procedure_that_leaves_a_request_is_refused` and
`a_copy_is_refused_whatever_request_its_procedure_awaits`. Two more there show that legal chains still work.

**Cost.** A source that hands an array argument on towards MPI is parsed once more. A legal call is refused if the bound procedure leaves a request, but an override that the caller's source does not know waits.
