# A request on a copy was lost if its function returned an array

**Found by.** An independent tester of the Fortran layer.

**How it showed.** `requests = post(points%y)` built, never got its message, and exited with 0.

**Cause.** gfortran passes such a function's arguments through temporaries, and only a few known spellings counted as a copy.

**Fix.** [Whatever the compiler has made counts as a copy](../fortran-fail-closed.md), through any chain of temporaries. That includes scalar and string expressions, which a persistent send could outlive.

**Test.** `languages.program_units.ProgramUnits.a_copy_is_followed_into_every_kind_of_unit` and `a_scalar_expression_is_refused_for_a_persistent_request`.
