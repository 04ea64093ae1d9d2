# mpifort let a call through whose one item spans two elements of a strided name

**Found by.** A tester who tried to break the fix of [fortran-harmless-calls-refused](fortran-harmless-calls-refused.md), which brought it back.

**How it showed.** With `associate (pair => best(1, :))`, `MPI_Allreduce(pair, got, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, ...)` compiled, and gave `best(2, 1)` as
the location, as it did at `1c29f27`. `MPI_Psend_init` with one partition or one item in each, `MPI_Win_create` with a unit of 1, and a name for `rows(1, f():f())` compiled too.

**Cause.** Any constant 0 or 1 before another constant passed for one item, whatever that item's size. And two bounds passed for equal if they read alike.

**Fix.** The second constant must be a predefined datatype that is no longer than an element. Partitioned calls are not let through, and nor are bounds that call a function.

**Test.** `calls_that_only_seem_to_use_one_element_of_such_a_name` in `languages.fortran.Sections`.

**Cost.** None since such calls [get an interface that shows strides](fortran-compiler-hides-the-fault.md). The refusal remains for those that cannot.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. 23 harmless calls on associate names were inspected before and after the fix, under `use mpi` and `mpif.h`. They had elements of six types,
columns, ranges of one element, and partitions and windows. Only the two named above were newly refused.
