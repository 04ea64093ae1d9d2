# Short cuts of its two ends added up on an idle link

**Found by.** A tester who tried to break the fix of [idle-path-cut-told-late](idle-path-cut-told-late.md), which caused it.

**How it showed.** Machines 1, 3 and 1 were cut off for 8 s each, from 5.8 s after a keep-alive on their link. The job ended with "was silent for 27.5 s".

**Cause.** Machine 1 judged during its second cut, in which it could not hear that machine 3 had come back.

**Fix.** An idle link waits 10.9 s beyond any short spell in which neither the tree nor a witness has answered its machine. Cuts of the path alone, with gaps of 60 ms, [needed another fix](idle-path-misses-short-gaps.md).

**Test.** `IdlePath.ThreeShortCutsOfItsEndsDoNotAddUp`.

**Cost.** Without UDP a leaf takes its parent's pause for such a spell, and judges that much later.
