# `make fuzz` failed, because each rank's attachment left a mapping behind

**Found by.** A long run of `segment_fuzzer`.

**How it showed.** After about 32,700 inputs the fuzzer ended with "mapping memory: Cannot allocate memory". CI gives it too few to get that far. A real rank attaches once, so no job was harmed.

**Cause.** Since 9af5827 a rank maps a page for good, by which its descendants know it. The fuzzer attaches two ranks for each input, and Linux allows a process 65,530 mappings.

**Fix.** A process maps that page once.

**Test.** `Ancestors.AProcessThatIsMarkedAgainMapsNoSecondMark`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** After 140,000 inputs the fuzzer had 252 mappings, and the test passes under ASan too. By reading: a forked child inherits the mark along with the note that it is mapped, and a first attempt that fails is not
repeated, which a rank that attaches once cannot notice. Running for longer, the fuzzer found [a wiped ring that looks empty](wiped-ring-looks-empty.md).
