# Sections that the compiler passes rightly were refused

**Found by.** A tester who tried to break the fix of [fortran-compiler-hides-the-fault](fortran-compiler-hides-the-fault.md).

**How it showed.** Three legal programs that had worked no longer did. `names(i:j)`, for strings of deferred length, did not compile although `i` was 1.
`p(i:j)` failed with `MPI_ERR_BUFFER` for a pointer to a component, although `i` was 1. And a whole pointer to a component failed in the same way if the call's other
buffer was a section of an ordinary pointer.

**Cause.** The intermediate code shows only that a section may skip elements. The library was told that of the call, and not of one buffer.

**Fix.** The edited call says more, for each buffer (`src/fortran/buffer_wrappers.cpp`). For a pointer it shows the pointer itself, from which the library works out
the right start. So such a section now delivers its data, wherever it begins. For strings it compares the first index with the array's, and the call fails only if they differ.

**Still open** for [a first index of such strings that is a constant above 1, or has parentheses](fortran-harmless-calls-refused.md).

**Test.** `a_section_of_a_pointer_to_a_component` and `such_a_section_whose_start_is_known_only_when_it_runs` in `languages.fortran.Sections`.

**Cost.** A wrong `names(i:j)` is now found when the call runs, and not when it is compiled. Objects that the previous commits edited must be rebuilt.

**What failed on the way.** Nothing.

**Review.** A tester ran about 45 kinds of pointer, associate name and second buffer against `1c29f27`. The corrected starts were right, unless a function among the arguments made such a call too.
[`%VAL` had broken](fortran-edited-call-breaks-percent-val.md), and an older fix had [broken polymorphic arrays](fortran-polymorphic-array-loses-its-extension.md). An erroneous receive whose count exceeds a strided section of a pointer now fails under `mpif.h` too.
