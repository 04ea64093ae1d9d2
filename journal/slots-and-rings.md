# The pool's slots, and the size of the rings

**Slots.** A grant is a promise of room, so a count of free slots must be exact: any free slots have
to do for any message. The first allocator chained 256-byte slots and kept freed chains on a stack.
It walked a link for every slot, which was 4% of the profile of a collector and its agent, and with
mixed sizes its runs could only get shorter over a 30-hour job. It now takes the lowest free slots
from a bitmap and records runs. Neighbours merge by themselves, and a rank that keeps up reuses the
same warm pages. The main job's step did not change measurably.

**Rings.** With a 512 KiB inbox the collector's agent spent about an eighth of its time parking
packets on the heap and copying them again. Rings are now 2 MiB. So that 4,096 ranks do not each
touch all of that, an empty ring starts again from its beginning. Doing so after 64 KiB was meant to
keep the lines in cache. It did nothing for 512 ranks, and made 16 ranks on 16 nodes slower (1.00
against 0.93 ms a step, one run each), presumably because the writer must then take each line away
from the reader. It rewinds after 512 KiB.
