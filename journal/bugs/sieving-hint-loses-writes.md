# The hint for data sieving lost other openings' writes

**How it showed.** Two ranks opened one file separately and wrote alternate words. With `romio_ds_write=enable` on one,
synced words of the other were lost.

**Cause.** Sieving read the gaps of a write and wrote them back, under a lock that only openings with the hint took.

**Fix.** Sieving of writes is deleted, and the hint is ignored. We cannot know that every writer of a file takes locks.

**Test.** `files.saving.no_hint_makes_a_write_touch_its_gaps`.

**Cost.** Programs that gave the hint lose its gain, which [was measured](../files-of-our-own.md#speed) as 2 times for
collective writes with gaps, and 5 to 35 times for independent writes of short pieces.

**Review.** The reproduction passes. The reviewer read the independent write, which touches no gap any more, and tried nothing
else.
