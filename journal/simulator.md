# The simulator

## Programs that must finish

A hang proves something only if the program is safe under every legal matching. Fixed random lists of
calls are not: one wildcard can take the message that a later receive needed. Giving each round a
context of its own would cure that, but would never let a wildcard meet a fast sender's later
messages, nor reuse a pattern for which a held sender has already said "none". So receivers make up
their calls as they go. They count what they are still owed, and wait only for a pattern that more
owed messages fit than earlier pending receives could take.

The checker does not need to know which message a receive was meant to get, nor to read an identity
from its bytes, which an empty or truncated message lacks. Within one source, context and tag, MPI's
rules force the n-th message on the n-th receive.

## Planted bugs

Switches in the shipped code were ruled out. A patch per bug, applied to a copy of one file that is
linked ahead of the library, costs one compilation each. The rarest of them (a stopped rank that
nobody notices) is caught by 1 seed in 160, the commonest by more than half.

## Bugs that it found

The first runs, of 3,000 seeds each, found three in how a job ends, and none in matching.

1. **A machine left before its acknowledgement of the last stage was written** (9% of seeds). Its
   parent then waited 10.9 s for it. The decision to leave was taken before the links had their turn,
   and took no notice of a short write. It now comes after, and waits for the write. My first fix
   only added the wait, so that the decision came one heartbeat late, and 3% still failed.
2. **Credit was sent after the last word** (0.1%). A rank's late acknowledgement could reach a
   parent that had already ended the job; the credit for it went to a child that had left, and the
   parent again waited 10.9 s. A machine now says nothing after its last word.
3. **A verdict reached before any link was up went to nobody** (0.07%). The machine left at once, and
   25 s later the others blamed it, not the rank that had crashed. It now lingers for the links that
   it is still waiting for.

## Where the checker was wrong

It first demanded that no rank finish `MPI_Finalize` once any machine was lost while some program was
still running. But a machine whose own ranks have all finalized may have said so already, and then the
others rightly finish, with all their data. It now demands this only if the silenced machine still had
a program running. In both cases it still demands that no machine ends with 0.
