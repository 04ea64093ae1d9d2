# A request on the copy of points%x is lost if a block or ASSOCIATE reuses the argument's name

**Found by.** An independent tester of [the fix that caused it](fortran-asynchronous-name-is-lost.md).

**How it showed.** `call post(points%x, request)` received nothing, with exit code 0, if `post` had `associate (values => values(1:2))`, or started its request beside a block with a pointer `values`.
Those calls had been refused before that fix. So was the data lost after `nullify (p)` of a scalar `pointer, asynchronous`, which was not new.

**Cause.** The inspector dropped the numbers that tell variables of one spelling apart, and took a declaration to hide the argument up to the closing brace. But gfortran's listing puts statements from before and after a block within its braces,
and the right side of `values => values` is still the argument. And the rule for `nullify` did not expect a cast.

**Fix.** Each variable of an inner block is respelled by its number before any rule sees it (`inspect.awk`), and the rule about braces has gone. That also tells a block's pointer from the procedure's, and from an argument of the host.

**Test.** In `languages.procedures.Procedures`, `a_request_on_a_copy_is_refused_beside_a_name_that_hides_it` and `a_request_on_a_copy_is_refused_if_its_pointer_surely_has_no_other_target`.

**Cost.** The inspector looks at each number of a procedure that has such a variable.
