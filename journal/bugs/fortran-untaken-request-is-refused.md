# mpifort refuses points%x for a procedure that starts a request on it, even if it completes it or never gets there

**Found by.** An independent tester of [the fix for chains of procedures](fortran-stack-copy-through-two-procedures.md), which extends this refusal to them.

**How it showed.** `call fill(points%x, request, .false.)` does not compile if `fill` has `if (is_remote) call MPI_Irecv(values, ...)`, or hands `values` on in that way. It is legal, and was right at `bed7af62`.

So is a call of a procedure that waits for its request, or whose pointer has another target by then. Those compiled at `1a9e84fc`, by three fixes that are now undone: for [waits in other places](fortran-completed-request-is-refused.md), [in inner procedures](fortran-wait-in-an-inner-procedure-is-refused.md), and [for pointers](fortran-repointed-asynchronous-pointer-is-refused.md).

**Cause.** The check ignores conditions and waits, since [guessing at them lost data](../fortran-kept-arguments.md).

**Still open.** Sparing requests under a condition would let `if (has_neighbour) call MPI_Irecv(...)` lose its data again, and a condition may depend on the input. Following constant arguments has not been tried.
Pass a contiguous variable.

**Test.** `languages.unseen_faults.OpenBugs.a_component_for_a_procedure_that_starts_no_request_this_time`, which is expected to fail.
