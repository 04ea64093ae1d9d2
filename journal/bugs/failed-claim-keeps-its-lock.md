# A shared pointer that could not start was later taken for lost

**Found by.** A tester who tried to break the fix of [folder-lock-hides-the-count](folder-lock-hides-the-count.md).

**How it showed.** A file and its folder refused labels, and a stranger had locked the folder. Two ranks' `MPI_File_write_shared` failed, as they should. But they still failed after the stranger had gone, although no count had ever been made.

**Cause.** A rank that failed kept the lock that it had taken on the folder. Once the stranger's was gone, the others took it for the sign of a count.

**Fix.** The rank closes the folder before it fails.

**Test.** `files.pointers.a_count_can_start_once_a_strangers_lock_has_gone`.

**Cost.** None.

**Review.** The reproduction and `files.pointers` pass. Beyond that the change was only read: a retry opens the folder again, and checks that it is the same.
