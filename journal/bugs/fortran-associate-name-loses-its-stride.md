# mpifort could see some associate names that send wrong elements, and let them through

**Found by.** A tester who tried to break the fix of [fortran-compiler-hides-the-fault](fortran-compiler-hides-the-fault.md).

**How it showed.** In `associate (row => rows(1,:))`, a blocking call on `row` under `mpif.h` or `use mpi` is given the first
column.

**Cause.** gfortran 12 passes the bare address. That hides the fault from the library, but the stride is in the compiler's
intermediate code, which `mpifort` reads anyway.

**Fix.** `mpifort` refuses the call if the name's first stride is a constant other than 1, and it has more than one element in
that dimension. Calls that only take an address are let through. Since then nearly all such calls [are mended instead](fortran-compiler-hides-the-fault.md), whatever their strides.

**Test.** `languages.fortran.Sections.an_associate_name_with_a_constant_stride`.

**Cost.** A call that uses only the first element of such a name [may be refused too](fortran-harmless-calls-refused.md).

**What failed on the way.** The intermediate code's blocks are not the source's scopes, so they cannot tell two variables of one
name apart. `mpifort` now asks for the number of each.

**Review.** The reproduction passes, and the call is refused under nine sets of options. Of 70 calls in each interface, 24 were on
associate names, pointers and allocatable arrays. Three that would have worked [were refused](fortran-harmless-calls-refused.md).
Names for `rows(1:1,:)` and for `points%y` are not refused, although their strides are constants too.
