# A shared write that failed in the hidden file moved the pointer

**Found by.** A tester who tried to break the fix of [failed-write-moves-pointer](failed-write-moves-pointer.md).

**How it showed.** On a full disk, a failed `MPI_File_write_shared` of rank 512 left the pointer moved, while one of rank 5
did not.

**Cause.** The count was stored first. The rank's share lay in a new block of the hidden file, for which there was no room.

**Fix.** A rank that has no share yet first stores a zero there.

**Test.** `files.pointers.no_room_for_the_count_moves_no_pointer`.

**Cost.** One short write in a rank's first `_shared` call.

**Review.** The reproduction passes. Beyond that the reviewer only read the order of the stores, and found no fault.
