# A congested job dialled more often than it needed to

**Found by.** `fault.congestion.OnlyDelay.congestion_without_datagrams`, which failed in CI.

**How it showed.** With lanes and under ASan, 7 of 20 runs made more than the 128 dials that it allows. CI's output was lost, so that this was its failure is inferred.

**Cause.** Both ends of a link dialled for the same proof of life, and lanes were dialled only to close again.

**Fix.** dd810c93, before `bed7af62`. [The rules and what each gained](../congestion.md#too-many-dials).

**Test.** `fault.congestion.OnlyDelay.congestion_without_datagrams`, unchanged. None of 20 runs failed afterwards.

**Cost.** A congested link without UDP asks up to 2.5 s later.
