# A ring whose counters were wiped looked empty and sound

**Found by.** A long run of `segment_fuzzer`, after about 90,000 inputs, by a tester who tried to break the fix of [each-attachment-maps-a-mark](each-attachment-maps-a-mark.md).

**How it showed.** The fuzzer zeroed an inbox's counters in two stores, and a message that lay in it never arrived. On real processes, a rank wrote one byte value over all the counters of its machine's rings.
Of four jobs, one hung until it was killed after 15 s, and three said that a rank had broken the protocol. D51 promises an error or no harm.

**Cause.** A counter is stored scrambled, so that a stray store gives a position far from the other counters. But all three were scrambled alike. The same bytes in each gave the same position, which is an empty ring.
With only the writers' two counters wiped, a writer also found room at that position, and could have overwritten an unread payload. We saw no wrong message.

**Fix.** Each of the three is scrambled with a constant of its own.

**Test.** `Ring.CountersThatAreOverwrittenAlikeDoNotAgree` tries every byte value. `test_of_one_value_over_all_of_a_rings_counters_is_named` in `launch.stray_stores` does it to real jobs.

**Cost.** None: the instructions are the same. The segment's format has changed, and different builds refuse each other anyway.

**What failed on the way.** Nothing.

**Review.** The reproduction and `launch.stray_stores` pass. Six more byte values over the counters, with six ranks on three machines, each ended the job with the right line. The fuzzer was not run again.
