# An attribute went missing while a thread replaced it

**Found by.** A tester of the MPI interface, on the running system.

**How it showed.** `MPI_Comm_get_attr` found nothing while other threads set that key. The delete callback got some values twice, and others never.

**Cause.** A replacement was an erasure and then an insertion, with the lock dropped between them, and readers kept a pointer past the lock.

**Fix.** One thread marks a value and calls its callback. The value is then replaced in one step under the lock, which no callback holds.

**Test.** `each_replaced_attribute_is_deleted_once` in `tests/mpi/threads.c`.

**Cost.** None.

**Review.** The reproduction passes. Six threads set and deleted one key 300,000 times, on a communicator and on a datatype that
they also duplicated, with a callback that yields and reads the key. Each value was deleted once.
