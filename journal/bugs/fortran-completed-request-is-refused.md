# mpifort refuses points%x for a procedure that waits in a statement's second call, or in a call above the request

**Found by.** An independent tester of the clients. [The check of procedures](request-on-a-stack-copy.md) caused it.

**How it showed.** The legal `call exchange(points%x)` did not compile if `exchange` waited with `call check(waited(request))`, or if its `call finish(request)` stood above
the `MPI_Irecv`, in a loop or another branch. At `bed7af62` it was right.

**Cause.** The check read only the first call of a line. Above a request it counted only MPI's own waits.

**Fix.** All rules now take a line's calls from one list. A call above a request may complete it, unless the request always follows that call, with no jump between them.

The first mistake also hid the copy in `call check(post(points%x))`, which lost its data and is now refused. Another false refusal showed on the way: a procedure may send
a constant count of up to 64 KiB from a longer copy, since the library copies that much.

**Test.** In `languages.procedures.Procedures`: `a_copy_works_if_the_second_call_of_a_statement_waits`, `a_copy_works_if_a_call_above_the_request_waits`,
`a_copy_is_refused_in_the_second_call_of_a_statement` and `elements_of_a_long_copy_are_sent`.

**Cost.** A procedure with such a call above its request [is no longer refused](fortran-stack-copy-beside-a-wait.md) if it does return with the request pending.

**Undone.** This fix let other calls lose their data. [A plain rule](../fortran-kept-arguments.md) refuses these again, as part of [an open bug](fortran-untaken-request-is-refused.md), and the tests now expect that.
