# A strided pointer whose indices end at -1 was taken for contiguous

**Found by.** A tester who tried to break the fix of [fortran-section-sends-wrong-elements](fortran-section-sends-wrong-elements.md).

**How it showed.** A function returned `row(-4:) => rows(2,:)`. A send of that sent other elements, and a receive overwrote the
neighbours. A dummy argument of assumed rank did the same.

**Cause.** An array of assumed size has -1 as its last upper bound, and the library took every such array for one.

**Fix.** Only a contiguous array is taken for one. Its address is right in either case.

**Test.** `languages.fortran.Sections.a_pointer_whose_indices_end_at_minus_one`.

**Cost.** None.

**Review.** The reproduction passes. Arrays of assumed size with negative lower bounds, of one and two dimensions and of strings, are still
received into rightly.
