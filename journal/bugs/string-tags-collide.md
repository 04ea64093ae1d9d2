# String tags with one hash swapped their partners

**How it showed.** Two threads called `MPI_Intercomm_create_from_groups` with different strings, and each was joined to
the peer's other thread.

**Cause.** Only 30 bits of the string's hash were matched.

**Fix.** A `Conversation` puts the whole string into each message. Strings of one length share a tag, and whichever
thread receives a message leaves it for the one with that string.

**Test.** `tests/mpi/constructors_at_once.c`.

**Cost.** An allocation and a copy for each of these messages.

**Review.** The reproduction passes. Two threads with strings of one length, beside four with other constructors, made 200
communicators each, and got the right partners.
