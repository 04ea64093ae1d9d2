# A failed shared write that another rank had overtaken left a hole

**Found by.** A tester who tried to break the fix of [failed-writes-leave-hole](failed-writes-leave-hole.md).

**How it showed.** Two ranks' writes at the shared pointer failed on a full disk. Both were repeated with success, and the file
had a hole before them.

**Cause.** The pointer cannot go back past another rank's move, and the program does not know which place is left empty.

**Fix.** The rank remembers the place, and gives it to the thread's next shared access if that has the same direction and
length. Any other access may be the program's own repair, or must keep its order, so the rank then forgets the place. It does so
too if the program asks for the pointer or sets it. If the program does not repeat the write, its place stays as the failure
left it.

**Test.** `files.pointers.a_retry_fills_the_place_of_an_overtaken_write`, and `what_is_no_retry_goes_to_the_shared_pointer` for
the exceptions.

**Cost.** A program that drops a failed record, and writes another of the same length, finds that one in the failed record's
place.

**Review.** The reproduction passes. The rest was only read, for a place that is given out twice after a second failure, a
collective move or another thread's access. None was found.
