# gfortran 12 describes some wrong buffers exactly as it does right ones

**Found by.** A tester who tried to break the fix of [fortran-section-sends-wrong-elements](fortran-section-sends-wrong-elements.md).

**How it showed.** In all three interfaces, and without an error:

- After `view => points%y` in another procedure, `view(2:)` begins at the wrong place. So does a section of an array of
  strings of deferred length.
- A nonblocking send of a function's allocatable result reads freed memory. So does one of `matmul(a, b)` under `-O2`. The standard
  forbids such calls.
- Without an interface, an associate name for a strided section is passed as if it were contiguous.

**Cause.** For `view(2:)`, the compiler finds the first element by the size of a component, and not of a point. A result
is freed when the call returns, but has the lower bound that its function gave it, and not the 0 of other temporaries.

**Still open.** We compared what the compiler passes. For `view(2:)` it differs from a right pointer's descriptor only in the address, and
the right address is not passed. A result has the descriptor of a whole array. To refuse either would be to refuse all pointers to
components, or all arrays. The associate name arrives as a bare address.

**Test.** `a_section_of_a_pointer_to_a_component` and `nonblocking_send_of_an_allocatable_result` in
`languages.fortran.Sections`, which are expected to fail.

**Cost.** None.
