# Ranks that disagreed about a collective had equal stamps

**Found by.** It was a known limit. An independent tester worked out two programs from the stamp's formula.

**How it showed.** After 167 allreduces and 11 barriers, one rank's broadcast passed for another's allreduce. An `MPI_Allgatherv` with three wrong
lengths passed too. Both programs break MPI's rules.

**Cause.** The stamp had 16 bits, and its factor had the order 6,552, so a history repeated after that many calls.

**The first fix.** The stamp now has 24 bits, and its factor is a primitive root. It is still linear modulo a prime, so a single number that differs by less than
16,777,213 is always noticed. Other mistakes pass with that chance, 256 times more seldom than before; no stamp of a fixed size can rule them out.

We tried 30 bits, by making the header's urgency a field of 2 bits, but GCC 12 then refused the designated initializers of headers. More would take
bits from a message's length, or a longer header, which would no longer fit a lane's record of 64 bytes.

**The second fix.** [The ledger of collectives](broadcast-from-two-roots-succeeds.md) has a hash of 64 bits of each call's function and lengths, which is not linear. So a mistake that passes the stamp fails the job in `MPI_Finalize`.
An exact check would send each peer the lengths themselves, ahead of the data, which grows with the ranks for `MPI_Allgatherv`. We did not build that, so [the call itself still succeeds](mismatched-collective-returns-success.md).

**Test.** In `mpi.hard_cases.OutOfStep`: `a_broadcast_is_not_taken_for_an_allreduce`, `blocks_of_other_lengths_with_the_same_sum_are_noticed` and `blocks_of_other_lengths_with_the_same_stamp_are_noticed`.

**Cost.** The header's last free byte. No message is longer.
