# A dead path was told late if it came to light as a cut healed

**Found by.** The simulator, in seeds 610259, 845239 and 1035355.

**How it showed.** During a cut of 9.5 s, a path began to drop long packets for good. The error came up to 32 s after that.

**Cause.** A long silence is left out of a stall. The whole silence was, even if the stall had begun only at its end, as it does when an old frame with an acknowledgement arrives first.

**Fix.** Only the part of the silence that lies within the stall is left out.

**Test.** Those seeds, in `fault.verdict.Simulated`.

**Cost.** None.

**Review.** The seeds pass. On the real system, a path began to drop long packets in the middle of a cut of 9.4 s, or within 0.2 s of its end, with and without UDP. In all 16 runs every rank had its error within 22 s of that.
