# In a program called `main`, mpifort missed wrong arguments

**Found by.** An independent tester of the Fortran layer.

**How it showed.** `MPI_Allreduce` of `w%z%re`, or `points%y` for a `class(*)` argument, gave wrong sums with exit code 0. Under any other name the program was refused.

**Cause.** The listing calls that program `MAIN__` and the parse tree `main`, and a unit that matched nothing counted as harmless. The tree's reader also took the interface of an imported `ENTRY` for the unit around it.

**Fix.** The reader follows the tree's nesting and knows both names. [A unit that only one of the two has is refused](../fortran-fail-closed.md).

**Test.** `languages.program_units.ProgramUnits.a_component_for_a_class_is_found_in_every_kind_of_call` and `other_traps_are_found_where_the_listing_differs_most_from_the_source`.
