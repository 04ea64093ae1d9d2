# mpifort refuses points%x for a procedure that waits in an internal one, or under an associate name

**Found by.** An independent tester of [the fix for chains of procedures](fortran-stack-copy-through-two-procedures.md), which caused the second form.

**How it showed.** The legal `call exchange(points%x, request)` did not compile. At `bed7af62` it was right.

**Cause.** A request that is a dummy argument was taken to be out of reach until a later statement of the same procedure named it.

**Fix.** It is also within reach once an internal procedure is called, or if its address was taken before.

**Test.** `languages.across_sources.AcrossSources.a_copy_works_if_its_request_is_awaited_indirectly`.

**Cost.** Such a procedure [is not refused](fortran-stack-copy-beside-a-wait.md) if its wait is in fact for another request.

**Undone.** This fix let other calls lose their data. [A plain rule](../fortran-kept-arguments.md) refuses these again, as part of [an open bug](fortran-untaken-request-is-refused.md), and the tests now expect that.
