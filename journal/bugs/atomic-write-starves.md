# Busy readers kept a writer from its lock

**How it showed.** In atomic mode, a write of one byte never got its turn while seven ranks kept reading the range.

**Cause.** We poll for locks, so the kernel keeps no queue, and the readers' shared locks always overlapped.

**Fix.** A waiter locks the shadow of its range, 2^62 bytes further on, and newcomers stay back from a range whose shadow is
locked. So only accesses that conflict with the waiter are held up. They stay back for
[a limited time](long-reads-starve-a-writer.md), since the waiter may be waiting for a lock that their own program holds.
A rank's threads take turns in the same way, by a second mutex.

**Test.** `files.locks.readers_do_not_starve_a_writer`. The other cases with "starve" or "turn" in their names guard the fix
itself.

**Cost.** One more `fcntl` for each lock. A lock that ranks compete for now changes hands, where one rank used to keep it.
With 4 ranks, `MPI_File_write_shared` of 64 bytes took 17 µs and not 4.6, and an atomic write to one place 14 µs and not 2.8.
The figures are rough: medians of five runs of 4 ranks as 2 nodes, on ext4 on a busy virtual host. The order is not strictly
that of arrival.

**Review.** The reproduction passes. A waiter whose range covers several that others compete for still starved, since its
whole shadow was never free at once. See
[wide-lock-starves](wide-lock-starves.md).
