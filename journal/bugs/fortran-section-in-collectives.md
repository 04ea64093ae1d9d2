# A row gave wrong collectives, and overwrote its neighbours

**How it showed.** With `use mpi_f08`, `a(2,:)` gave wrong reductions, gathers, scatters and packs, and elements outside the row
changed. So did a message that covered only a part of a column.

**Cause.** MPICH's `libmpichfort` passed on one datatype and a count of 1, which cannot describe two layouts or a block for each rank.

**Fix.** [Our own Fortran layer](../fortran-layer.md) gives such calls a contiguous copy. A request owns its copies, fills them
each time that it is started, and writes them back when the program learns that it is done. Only changed bytes are written back, so that
a gap in a gather does not undo what someone else has written there.

**Test.** `languages.fortran.Sections`.

**Cost.** A strided section in a collective is copied once if it is read and twice if it is written, and takes that much memory.
Contiguous arrays are not copied.

**Review.** The reproduction and the generated tests pass. A tester read the paths by which a request writes its copies back, and found no gap.
Refusing a collective on one rank [gave the next one its data](fortran-refused-collective-is-not-counted.md).
