# `mpifort` let most components pass for a polymorphic argument, which then had other elements

**Found by.** An independent tester of [the first check](../fortran-kept-arguments.md).

**How it showed.** `call show(points%inner)`, with `class(pair) values(:)`, printed 0 0 for 1 2 and exited with 0. gfortran 12 and 16 both pass the whole points. The manual said that this is refused.
It was not if `points` was allocatable or polymorphic, or a component itself; if the dummy had any rank; through a pointer or an associate name; if gfortran hashed the type's long name; or if one type's name ended in the other's, as `inner_point` and `point`.

**Cause.** The check compared two names of types in the listing. For an allocatable array the listing has only `class.1._data = points`, and no type.

**Fix.** That comparison is gone. The parse tree shows which arguments are a component of an array, and the listing which of those reach a polymorphic argument without a copy. A pointer is judged like other pointers to components, across sources.
Looking the hash up in the parse tree would have mended only one of the cases.

**The same mistake elsewhere.** The reader of the parse tree did not know `MAIN__`. So in a main program without a `program` statement, `call show(w%z%re)` was not refused either, and gave 1 7 for 1 2.

**Test.** `languages.procedures.PolymorphicArguments`.

**Cost.** A source that passes an array for a polymorphic argument is parsed once more. If the program hands a pointer to a component to any procedure, no dummy pointer may be passed for a polymorphic array.
Once a procedure gives some callee a component, its other arrays for that argument are refused too.
