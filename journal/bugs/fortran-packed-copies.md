# Our mpifort did not see the copies of calls without an interface

**Found by.** The author of [the Fortran layer](../fortran-layer.md), who left it open.

**How it showed.** Under `mpif.h`, `MPI_Irecv(cube(2,:,:), ...)` lost its message without an error. The standard forbids that call. And a
legal blocking call, under `mpif.h` or `use mpi`, got wrong elements from a pointer to a component.

**Cause.** For a call without an interface, gfortran passes a contiguous copy, and frees it on return. gfortran 12's library fills the copy
as if the components lay side by side.

**Fix.** `mpifort` has the compiler make such copies through its library
([where that is safe](fortran-library-packing-of-deferred-strings.md)), and links the program so that those calls go through `src/fortran/packing.cpp`.
That packs a pointer to a component itself. It also notes which request was given a copy. If the request is still pending when the copy is
about to be freed, the job ends with an error that names the call. A persistent request fails at its next start.
[Some copies stay unseen](fortran-implicit-interface-loses-section.md).

**Test.** `nonblocking_under_mpif_h` and `blocking_call_with_a_pointer_to_a_component` in `languages.fortran.Sections`, and the
views in its `mpi_module`.

**Cost.** Any call in such a file that passes an array of assumed shape to one of fixed shape takes about 6 ns more: 8.5 ns instead of 2.4 in a
loop of nothing else. `-finline-arg-packing` undoes that, and the check of requests with it. A forbidden call whose request happens to be done in
time still works, so the error may come only in some runs. `libmpichfort` now needs `libgfortran`.

**What failed on the way.** Interfaces with descriptors would mend both faults. But in `mpif.h`, or for the blocking calls, they would stop
profiling wrappers such as `subroutine mpi_send` from compiling.

**Review.** A tester ran the 61 programs of gfortran's own test suite that call its packing, at `-O0` and `-O2`, and about 140 small programs that pass
pointers, associate names, polymorphic arrays and strings. Each was built with `gfortran` and with our `mpifort`. The results differed only where ours
was right, and for [strings of deferred length](fortran-library-packing-of-deferred-strings.md). The fix had also
[broken the link of tools without MPI](fortran-link-flags-break-serial-tools.md), and [ended jobs for a copy that no request touched](fortran-unused-copy-ends-job.md).
