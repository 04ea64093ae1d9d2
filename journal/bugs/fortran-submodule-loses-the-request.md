# A request on a copy was lost if its procedure lay in a submodule

**Found by.** An independent tester of the Fortran layer.

**How it showed.** `call post(points%y)` built, never got its message, and exited with 0.

**Cause.** The evidence was published for `__halo.impl_MOD_post`, but callers and the linker know `__halo_MOD_post`. An `ENTRY` of a module had the same gap.

**Fix.** A submodule counts as its module, in the tree and in the listing, and each entry is a unit. [A procedure that the tree cannot place is refused](../fortran-fail-closed.md).

**Test.** `languages.program_units.ProgramUnits.a_copy_is_followed_into_every_kind_of_unit`.
