# gfortran 12 describes some wrong buffers exactly as it does right ones

**Found by.** A tester who tried to break the fix of [fortran-section-sends-wrong-elements](fortran-section-sends-wrong-elements.md).

**How it showed.** In all three interfaces, and without an error:

- After `view => points%y` in another procedure, `view(2:)` begins at the wrong place. So does a section of an array of
  strings of deferred length.
- A nonblocking send of a function's allocatable result read freed memory. The standard forbids such a call.
- Without an interface, an associate name for a strided section is passed as if it were contiguous.

**Cause.** For `view(2:)`, the compiler finds the first element by the size of a component, and not of a point. A result
is freed when the call returns, but has the lower bound that its function gave it, and not the 0 of other temporaries.

**Fix.** A result that is freed while its request is pending now [ends the job](fortran-implicit-interface-loses-section.md)
with an error that names the call.

**Still open** for the others, which are faults of the compiler in any call, and not only in MPI's. We printed what it passes
for a wrong call and for a right one that must get other elements.

| The wrong call | A right call with the same bytes |
|---|---|
| `view(2:)`, after `view => points%x` for five points | `view(1:)`, after `view => points(1:4)%y`. All eight words of the descriptor are equal |
| `row`, in `associate (row => rows(1,:))` | `rows`. Each is the same bare address |

A section of strings likewise gets the address of the array's first string, as a section that really begins there does. So no
check at run time can refuse the one and let the other through. Nor can `mpifort`: the code for `view(2:)` is right for any
pointer that is not to a component, and what it points to is known only at run time. It does
[refuse an associate name](fortran-associate-name-loses-its-stride.md) whose first stride is a constant. The cure is a mended compiler.

**Test.** `nonblocking_send_of_an_allocatable_result` in `languages.fortran.Sections`, and
`a_section_of_a_pointer_to_a_component`, which is expected to fail.

**Cost.** None of its own.

**Review.** The test of the result passes. The argument holds for the library, and for `mpifort` as to `view(2:)`; that was judged
by reading. It did not hold for [an associate name with a constant stride](fortran-associate-name-loses-its-stride.md). For other
strides a refusal would also strike programs whose stride is 1 when they run. A section of strings of deferred length can be seen
in the intermediate code too, but no refusal of it has been tried.
