# A request on the copy of points%x is lost if the procedure uses its argument under another name

**Found by.** An independent tester of the clients.

**How it showed.** `call post(points%x, request)` received nothing, with exit code 0, if `post` started the request on an associate name, on a local pointer, or in an internal procedure.
The standard forbids the call.

**Cause.** `mpifort` followed an argument only into the compiler's own descriptors.

**Fix.** `addresses.awk` follows it through every local variable that holds an address, and the call is refused. An internal procedure that uses an array argument of its host counts as being handed
that array, so the [rules for chains](fortran-stack-copy-through-two-procedures.md) apply. The test showed one more gap: gfortran spells an internal procedure like an external one where a sibling calls it.

**Test.** `languages.procedures.Procedures.a_request_on_a_copy_under_another_name_is_refused`. Two more there show that legal uses of such names still work.

**Cost.** Following a pointer to the target that it last got in the text would refuse the legal `p => spare; if (never) p => values`. So a pointer is given up once it may have
another target, or is within reach of another procedure. [Those cases stay open](fortran-stack-copy-beside-a-wait.md), as do pointers in modules and components, and polymorphic arguments.
