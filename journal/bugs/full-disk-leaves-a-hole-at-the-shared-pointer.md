# On a full Btrfs, a failed `MPI_File_write_shared` does not put the pointer back

**Found by.** An independent tester of the core under load and faults.

**How it showed.** The write gave `MPI_ERR_NO_SPACE`. The program made room and repeated it, and that, the sync and the close succeeded. The file had a torn record in the middle, in 6 of 6 jobs.

**Cause.** Btrfs needs space even to overwrite, so the write that takes the count back failed too, and that error was dropped together with the place. And if the count was stored but the rank's share of it was not, the call failed with the pointer moved.

**Fix.** A move that cannot be taken back is remembered as owed. The thread takes it back in its next call that starts from the pointer, which [fails while that is impossible](second-failure-on-a-full-disk-leaves-the-hole.md).
If another rank has moved the pointer by then, the retry gets the place, as for any overtaken failure. A share that cannot be stored no longer fails the call, since one that is too low does no harm.

**Test.** `files.pointers.a_disk_that_fills_at_any_write_of_the_count_leaves_no_hole`, which fails each write of the count in turn, with six ways for the program to go on.

**Cost.** One more uncontended mutex in each access at the shared pointer.
