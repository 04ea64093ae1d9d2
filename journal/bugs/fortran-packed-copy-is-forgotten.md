# A request on a packed section went unwatched once 256 later copies existed

**Found by.** A developer who read the fixed tables that drop their oldest entry.

**How it showed.** In the test, a receive into a packed row follows a recursion that packs 1,000 more. Its loss was not reported.

**Cause.** `packed_copies.cpp` kept the newest 256 copies of a thread, whether or not the oldest was still in use.

**Fix.** It keeps all, in a map by address. A copy that was freed unseen goes when a later one overlaps it, so the heap bounds their number.

**Test.** `languages.program_units.ProgramUnits.a_packed_copy_is_watched_however_many_others_there_are`.
