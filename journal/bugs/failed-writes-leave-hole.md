# Two failed writes left a hole

**Found by.** A tester who tried to break the fix of [failed-write-moves-pointer](failed-write-moves-pointer.md).

**How it showed.** Two nonblocking writes were pending, and both failed on a full disk. Their retries landed behind a hole, at
either pointer.

**Cause.** The first move stayed because the second had come after it, though that was then taken back.

**Fix.** A rank remembers the failed moves that it could not take back, and takes them back with the one that follows them. It
forgets them when it starts another access, since the program may have repaired the hole by then. At the shared pointer, a
failed write that another rank's has overtaken took [another fix](overtaken-failure-leaves-hole.md).

**Test.** `files.pointers.several_failed_writes_are_all_taken_back`.

**Cost.** Each access takes one more mutex.

**Review.** The reproduction passes. When two ranks' shared writes failed on a full disk, their retries still left a hole.
