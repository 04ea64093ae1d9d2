# One order of combining, and many algorithms

**Problem.** A reduction must give the same bits on every rank and for every placement, yet a fast one
has to follow the machines, and differs for 8 bytes and for 8 MiB.

**Choice.** Fix the expression, not the algorithm: the binary tree over aligned blocks of ranks. Recursive
doubling, recursive halving from distance 1 and a doubling scan all compute it as they stand. Folding from
left to right was not tried: it has no parallel form for floating point.

Two things did not fit by themselves.
- *Machines that are not aligned blocks*, as with 4,096 ranks on 1,000. A tree of aligned blocks would cross
  between machines at nearly every level. Instead each subtree sends one partial result for each aligned block
  in its range. The unit tests hold such a job to 2,004 messages between machines for an allreduce.
- *Teams that are not a power of two.* The usual trick folds the extra ranks into their neighbours first, which
  changes the expression. Here a short upper half serves several ranks each (doubling), or hands its slices to
  the lower half (halving).

**The loops matter too.** An x86 sum of two NaNs keeps the first, and a compiler may order the operands one way
in a vector loop and the other way in its tail, so bits could depend on where a slice ends. This was reasoned,
not observed. The kernels hide the right operand when the left is a NaN, and GCC 12 still vectorises them.

**Checks.** The unit tests reduce with a function that is neither associative nor commutative, so any other
order shows. `tests/mpi/reduction_bits.c` does the same with floats; MPICH 4.0.2 fails it on 5 ranks, as it is
entitled to.
