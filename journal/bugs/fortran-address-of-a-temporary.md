# MPI_Get_address gave the address of a temporary

**Found by.** A tester who tried to break the fix of [fortran-component-receive-is-lost](fortran-component-receive-is-lost.md).

**How it showed.** With `mpi_f08`, `MPI_Get_address(points%y, ...)` succeeded with an address outside `points`. A datatype built from
it would describe freed memory.

**Cause.** The compiler passes a copy of the component, and this call did not look for one.

**Fix.** It fails with `MPI_ERR_BUFFER`, and says to pass one element.

**Test.** `languages.fortran.Sections.the_address_of_a_temporary_is_refused`.

**Cost.** The [few arrays that look like a copy](../../docs/fortran.md#array-sections) are refused here too.

**Review.** The reproduction passes. Of about 35 arrays that begin at or below 0, as variables, components and dummy arguments, only
pointer and allocatable dummy arguments of assumed rank were refused. That is the cost above, and those calls did work before.
