# Legal Fortran is refused if an asynchronous pointer has another target than the argument

**Found by.** An independent tester of [the fix that caused it](fortran-asynchronous-name-is-lost.md).

**How it showed.** `mpifort` refused `call post(points%x, request)` although the request was on a module's variable. Another procedure had pointed the scalar `pointer, asynchronous` there, or its declaration had.

**Cause.** The rule that forgets a target looked for `&p` in a call, and the listing has a cast between the two. An initial target did not count as another target.

**Fix.** Both count now. That alone would have let `p => values` pass after any initial target, and lose its data. So an assignment overrides all earlier targets if no jump lies between them, and an initial one [unless it can be skipped](fortran-initial-target-now-loses-the-request.md).
That also refuses `p => spare` followed at once by `p => values`, which used to lose its data.

**Test.** In `languages.procedures.Procedures`, `a_copy_works_if_a_scalar_pointer_may_have_another_target` and `a_request_on_a_copy_is_refused_if_its_pointer_surely_has_no_other_target`.
In the latter, the case that assigns straight after an initial target is only a guard: it passes without the fix too.

**Cost.** None.

**Undone.** This fix let other calls lose their data. [A plain rule](../fortran-kept-arguments.md) refuses these again, as part of [an open bug](fortran-untaken-request-is-refused.md), and the tests now expect that.
