# A component reached a polymorphic argument unrefused

**Found by.** An independent tester of the Fortran layer.

**How it showed.** A `class(*)` wrapper received into the wrong places, with exit code 0: as a function with an array or a string for its result, for `z%im`, and behind a pointer with `INTENT(IN)`.

**Cause.** A call that did not match the parse tree in name and place counted as harmless. A result's hidden arguments shift the places. A pointer that is given `points%y` gets gaps without an assignment.

**Fix.** Hidden arguments are counted, and `%re`, `%im` and substrings are parts like any component. A call that the tree lacks [stands for any of its unit](../fortran-fail-closed.md).
Giving a part to a pointer is evidence like pointing it there. Sections of pointers, functions' results, a host's dummy pointers and pointers whose names end in `_data` are judged too.

**Test.** `languages.program_units.ProgramUnits.a_component_for_a_class_is_found_in_every_kind_of_call` and `an_address_is_followed_on_every_route`.
