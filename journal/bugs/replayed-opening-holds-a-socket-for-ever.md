# With several cards, a replayed opening holds a socket for ever

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** With several cards, a stranger who has only watched the network can make an agent hold sockets without end.

Each strand of a braid begins with a tagged opening of 48 bytes, which names no receiver and no time. A stranger repeats the opening of one
strand on a new connection, and says no more. The agent keeps that socket until some other strand is dialled, which a job in its
stride never does. After 40 s it held all 36 or 37 such sockets, in 3 of 3 runs. The control, the same bytes with a false tag, was
closed. The job itself was not harmed. By the code, each recorded braid is good for one more socket at every machine, up to an eighth of
the agent's hard limit on descriptors, and none counts in `strangers_dropped`.

It breaks the manual (docs/security.md: "Strangers can make an agent hold a few hundred sockets, for 10 s each").

**Cause.** StrandGathering::add() in src/agent/cards/strand_gathering.cpp drops old strands only when a new one comes, and has no timer.

**A fix to try.** Give the gathering a deadline and the lobby's size, and put the receiver into the opening's tag.

**Test.** Expected to fail: `tests/reproductions/replayed-opening-holds-a-socket-for-ever`, in `make test-open-bugs`.
