# A local Fortran buffer still kept its old value in sources that `mpifort` spared

**Found by.** An independent tester of the clients.

**How it showed.** A sum of received values was 0 at `-O2`, with exit code 0, in three kinds of small source that [the rule for `-fno-tree-pta`](nas-cg-is-wrong-with-gfortran-16.md) passed over.

| The source | Cause | Fix, in `options.awk` |
|---|---|---|
| called another module's `init`, and had a harmless `init` of its own | Procedures were known by their names without their modules | A call is of the source's own procedure only if its linked name says so. That also chooses the two other options |
| made a module's buffer `private` in an OpenMP region | The private copy is made after the listing that we read | After such a clause, every variable of the procedure counts as local |
| took a displacement for `MPI_BOTTOM` from `loc` | The address reached MPI inside an array of integers | Any call that takes displacements in bytes brings the option |

Looking for the first mistake elsewhere, we found that a binding was taken for the harmless procedure of its name, although another source may override it. Now every binding may reach MPI.
An independent tester of this fix found the same for a procedure pointer with such a name. Every name that stands beside the type of such a pointer now counts as another's.

**What failed.** The earlier test had all its cases in one source, which any one of them gave the option. Each new case has a source of its own.

**Test.** `languages.optimised_buffers.LoneBuffers`, and `a_private_copy_of_a_global_buffer_is_local` beside it.

**Cost.** More sources get the option. One that calls its own harmless procedures is parsed once more.
