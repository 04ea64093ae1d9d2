# Previews that found no memory ended the job

**Found by.** An independent tester of [asking ahead](../asking-ahead.md), which had brought it in. It was never released.

**How it showed.** A collector with 1 MiB of address space left received past its full pool, and the job ended for want of memory. 960cbcf4 finished.

**Cause.** The cache of offers grew on the heap, and a failed allocation in the protocol is fatal.

**Fix.** The cache and the index of listings grow only while 256 KiB more can be had. Otherwise the preview or listing is dropped, and the collector asks less far ahead.

**Test.** `CachedOffers.StopGrowingBeforeTheHeapIsUsedUp`.
