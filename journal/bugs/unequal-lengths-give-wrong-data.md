# Collectives with unequal lengths succeeded with wrong data

**Found by.** A tester of the core, with a random test on the running system.

**How it showed.** An allreduce of 2,048 numbers on one rank and 1,024 on the other gave one of them the wrong half. Gathers, scatters and
allgathers gave blocks of the wrong rank, and a broadcast was cut, all with `MPI_SUCCESS`.

**Cause.** Only each message's size was compared. Ranks with other lengths slice and bundle otherwise, so a size can fit by chance.

**Fix.** Each message bears a stamp of the lengths that the ranks must share, in 16 bits that the header's size did not need.

**Test.** `mpi.UnequalLengths`.

**Cost.** The packets' format has changed, and a message must be under 256 TiB. No message is added. Lengths that differ by a multiple of
65,521 bytes have one stamp, and are noticed only by their sizes, as before.

**What failed on the way.** At first empty messages were compared too, and a stamp hid a later truncation. A broadcast's root then got an error
that was not its own, and its receiver the wrong class. An older test caught both.

**Review.** The reproduction passes, and 4,500 more random calls gave no wrong result. Every use of the header's size was read,
and none needs over 48 bits in practice. Three cases [got past the stamp](stamp-missed-other-lengths.md).
