# A damaged length in the join makes it wait for its timeout

**Found by.** A tester who tried to break the fix of [damaged-call-passes-for-a-wrong-secret](damaged-call-passes-for-a-wrong-secret.md).

**How it showed.** One bit was flipped in the length of a guest's second frame, past TCP's checksum. The join timed out, and said that the machine was missing. No rank had started. That takes damage in 4 of the
945 bytes of a join. `1c29f27` stalls in the same way on the length of its only frame.

**Cause.** A frame's length is checked only with its bytes, so machine 0 waits for bytes that never come. Its limit of 10 s for strangers ends with the first frame.

**Still open.** No fix has been tried. The length could be sent with its complement, as the links do, which changes the join's framing.

**Test.** `test_a_damaged_length_does_not_stall_the_join` in `launch.join` is expected to fail.

**Closed.** Each length but the first is followed by its complement, so two versions can still tell each other that they differ. A guest that called again after 8 s without a word was tried first.
It failed the test, whose relay waits for machine 0 to hang up.
