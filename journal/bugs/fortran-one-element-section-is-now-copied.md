# An option of `mpifort` made gfortran copy a section of one element

**Found by.** An independent tester of the clients. **Caused by a fix:** the one that adds `-fno-inline-arg-packing`.

**How it showed.** Under `mpif.h` at `-O2`, `MPI_Sendrecv(u(n:n,1:1), 1, row, ...)` with a vector type sent bytes from the heap, with exit code 0. `MPI_Irecv` into such a section ended the job.
Both were right at `bed7af62`.

**Cause.** Code that packs in line passes a section of one element as it is. gfortran's library looks only at the strides, and copies it.

**Fix.** Our packing function returns a section as it is if it skips no element. The stride of a dimension with one index does not count.
That also mends `-O0`, and requests on such as `u(:,1,n:n)`, which gfortran copies either way. It is the only difference between the two ways of packing that this tester's list of copied sections showed.

**Test.** `languages.sections_without_gaps.SectionsWithoutGaps`.

**Cost.** One pass over the dimensions for each packing, not timed.
