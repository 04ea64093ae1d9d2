# Receives into the elements of an assumed-shape argument are lost if the caller passes points%x

**Found by.** An independent tester of the clients.

**How it showed.** `call post(points%x, requests)`, where `post` calls `MPI_Irecv(values(i), 1, ...)`, left `points` unchanged with exit code 0. The program is legal if both
arrays are `target` or `asynchronous`, for then Fortran allows no copy. gfortran 12 and 16 make one all the same.

**Cause.** The address of such an element is a sum, and `mpifort` knew only addresses that name an argument. The copy lies on the stack, so the library cannot see it go.

**Fix.** `addresses.awk` reduces every address to the variable from which it starts, so the call is refused with its line and a cure. That also covers `values(i)%x`, and a request that is an
element of an assumed-shape argument. The call cannot be made right: the caller's code reads the copy back before the message has come.

**Test.** In `languages.procedures.Procedures`: `requests_on_elements_of_a_copy_are_refused` and `requests_on_components_of_a_copy_are_refused`.

**Cost.** A blocking call on an element now excuses a procedure, as one on the whole array did. Such [less plain procedures stay open](fortran-stack-copy-beside-a-wait.md), also in this legal form.
