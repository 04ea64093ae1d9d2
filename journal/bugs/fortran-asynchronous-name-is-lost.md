# A request on the copy of points%x is still lost under an ASYNCHRONOUS name, or through an initialised pointer

**Found by.** An independent tester of [the fix for other names](fortran-request-under-another-name-is-lost.md).

**How it showed.** `call post(points%x, request)` received nothing, with exit code 0, if `post` used `associate (p => values(1))` of an `asynchronous` argument, or a pointer declared with `=> null()`.
That fix also caused the refusal of a legal call, if a local pointer had the argument's name.

**Cause.** `addresses.awk` knew neither casts to `* volatile` nor declarations with an initial value, and ignored that a name may hide an argument.

**Fix.** It reads both forms, and a declaration hides the argument until its block ends.

**Test.** In `languages.procedures.Procedures`, one case each of `requests_on_elements_of_a_copy_are_refused`, `a_request_on_a_copy_under_another_name_is_refused` and
`a_copy_works_if_a_request_is_on_a_namesake`.

**On the way.** The first fix missed a scalar `pointer, asynchronous`. The listing declares that as `* volatile`, and gives it a cast even on the left of an assignment. It has a case of its own in the first test.

**Cost.** None.
