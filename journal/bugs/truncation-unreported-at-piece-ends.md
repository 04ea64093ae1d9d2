# Long reductions of different lengths succeeded

**How it showed.** When the shorter vector was a whole number of segments, `MPI_Reduce` and `MPI_Scan` dropped the rest
of the longer one, and succeeded everywhere.

**Cause.** Only the sizes of messages were compared, and whole segments have the same size.

**Fix.** The ranks compare their lengths in a short allreduce, and stop if they differ. Scans and long reduces and
reduce-scatters do that first. An allreduce does it only after a full first segment, since it notices any other
difference by itself. An alltoall in place now ends each block on a short piece. A persistent collective remembers a
mismatch, because its runs share a tag and a later run could succeed with the pieces that an earlier one left over.

**Test.** `DifferentLengths.*` in the unit tests, `tests/mpi/collectives_after_errors.c`, and `mpi.CollectiveLeftovers`
for the persistent case.

**Cost.** One short allreduce in each of those calls. It also keeps a loop of them from overlapping. Roughly, on a busy
host with 4 ranks on 4 cores, a scan of 8 bytes went from 1.2 to 4.4 µs, and a reduce of 16 KiB from 3.9 to 5.9 µs. With
32 ranks as 4 nodes on those cores, they went from 0.35 to 0.84 ms and from 0.11 to 0.81 ms. At 1 MiB the difference was
within the noise.

**What failed on the way.** Ending every reduction on a short piece was rejected. Ranks whose lengths differ by more
than a little then cut that piece into different slices, and wait for ever.

**Review.** The reproduction passes. A random test of 4,500 collectives with unequal lengths, on 3 to 7 ranks, gave no wrong
result, now that messages [bear stamps](unequal-lengths-give-wrong-data.md).
