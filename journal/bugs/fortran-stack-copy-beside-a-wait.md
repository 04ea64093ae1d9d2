# A Fortran request on the compiler's copy of points%x loses its data with no error, if its procedure could have waited for it

**Found by.** The author of [the fix for plain procedures](fortran-stack-copy-through-two-procedures.md), of which it is what remains.

**How it showed.** `call post(points%x, requests, 2)` receives with `requests(1)` and waits for `requests(2)`. `points` stays unchanged. The standard forbids the call. The same goes for a procedure that
also gives the argument to a blocking call, calls another source that could reach the request, or is reached through a pointer, a deferred binding or a binding with several known procedures.
So it does for [some pointers to the argument](fortran-request-under-another-name-is-lost.md), such as one with an initial target that both branches of an `if` point at it.
That one was refused until we spared [a legal pointer of the same look](fortran-repointed-asynchronous-pointer-is-refused.md), as an independent tester of that fix found. With requests on [single elements of a `target` array](fortran-element-of-target-dummy-is-lost.md) the call is legal.

**Cause.** A copy of constant size lies on the stack, and nothing is called when it goes. One on the heap is seen only if no other kind of call comes between the request and the `free`.

**Fix.** `mpifort` [no longer asks whether a procedure waits](../fortran-kept-arguments.md). The same procedure is legal when it is called with 1 for 2, and that number may come from the input, so both are refused.
It also follows arguments through every pointer, binding and procedure pointer, and into polymorphic arguments.

**The same mistake elsewhere.** These lost their data too, and are refused: an element that goes through two scalar arguments, a component of an element for a procedure, `c_loc`, an argument of assumed rank,
and a procedure with `bind(c)`. For a polymorphic argument gfortran 12 makes no copy of `points%y`, but passes the whole points as if they were integers. That is refused for any procedure.

**Test.** `languages.across_sources.AcrossSources.a_request_on_a_component_in_a_procedure_that_waits_for_another`, `languages.procedures.Procedures.a_request_on_a_copy_is_refused_through_any_pointer`, and `languages.procedures.ChosenAtRunTime`.

**Cost.** [Legal calls are refused](fortran-untaken-request-is-refused.md), with their cure.
