# Floating-point accumulates from several origins have no fixed order

**Found by.** The developers, who had written it down as a limit.

**How it showed.** Their sum may differ in its last bits from run to run.

**Why it is no bug.** The standard orders only the accumulates of one origin, so every such sum is a right answer. The promise of equal bits is about
collective reductions, where the library knows all the operands. A target cannot know which origins have yet to accumulate, and a flush or a fetch
must return before they do. So the order is the program's own race, as with `MPI_ANY_SOURCE`.

**Test.** None of its own, since nothing was changed.

**Review.** An independent tester agrees. The promise of identical results is for group operations, and an accumulate is none. Its order already varies
between runs without any overflow, and each order is a right answer. One origin's order is promised, and held in some 6,000 random rounds of twelve
operations on each of four ranks.
