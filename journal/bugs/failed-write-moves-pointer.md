# A failed write moved the file pointer

**How it showed.** A write failed on a full disk, and its retry succeeded behind a hole of zeroes.

**Cause.** Every call moves its pointer before it starts, and none moved it back.

**Fix.** A read or write that fails takes its move back, in every form and for both pointers. A nonblocking one does so when
the program hears of the failure. If another call has moved the pointer since, it stays, because that call's data or seek
counts on it.

**Test.** `files.pointers.a_retry_lands_where_the_failed_write_should_have` and `a_retry_at_the_shared_pointer_does_too`.
`a_failed_write_undoes_no_later_move` guards the exception.

**Cost.** None for calls that succeed.

**Review.** The reproduction passes. In 12 jobs of 5 ranks, two threads on each appended records while a third made ordered
writes, seeks and syncs, and writes failed at random. None of a million confirmed records was lost, and no split was reported.
On a real full disk two variants still left a hole: two pending writes that both failed, and a shared write of rank 512 whose
hidden file could not grow.
