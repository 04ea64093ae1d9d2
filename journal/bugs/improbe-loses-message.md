# MPI_Improbe lost a held message

**How it showed.** With a full pool and a blocked path, `MPI_Improbe` took a message from its sender and returned `flag
= 0`. The message never came.

**Cause.** `Engine::test` ran its condition while it looked for datagrams, and then returned false without asking
whether the condition had held. That condition claims a message. `Engine::wait` could likewise go to sleep, and release
the lock, after its condition had held. And a matched probe allocated its handle after the claim, so a lack of memory
lost the message too.

**Fix.** Both look at the latch before they give up or sleep. The handle is made before the claim.

**Test.** `e2e.requests.Requests.claim_beside_a_blocked_take`, and `calls_without_memory` for the handle.

**Cost.** An `MPI_Improbe` that finds nothing allocates and frees a small object.

**Review.** The code of both waits was read, and the test passes. The reviewer had three cores, so neither it nor the
reproduction, which needs four, ran with a shortcut.
