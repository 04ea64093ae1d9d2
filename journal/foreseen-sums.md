# Sums whose length is foreseen

## The problem
Between machines a sum of up to 4 KiB goes by carriers, and a longer one by the tree. Ranks that disagreed about the count [never met](bugs/sum-across-4-kib-waits.md).
The fix sent one word by carriers before every sum on the tree, which made those of 4 to 32 KiB about a third slower.

## Options
| Option | |
|---|---|
| Send the word and the vector at once | It hides the word's latency but not its writes, which are most of its cost on loopback. An operation would have to await cards and messages together. Not built. |
| Let a carrier that waits in vain look for a message of the tree | The tree's partners are not the carriers', so each would need a wildcard receive, and a way to cancel it. Not built. |
| Take the way that the last sum needed | A solver that alternates a long and a short sum would pay in each. Not built. |
| **Foresee the way from the last eight sums** | Chosen. |

Ranks need not take the *right* way, only the *same* one, and the tree can carry any vector. A sum that is sound on one rank is so on all, and only sound ones enter the history. So all ranks expect the same.

| | short | long |
|---|---|---|
| a short one is expected | carriers | a word by carriers, and then the tree |
| a long one is expected | the tree | the tree |

A long one is expected if the same history was followed by one on both of its last two occasions. Any round of up to nine sums is thus learnt.
**What it costs:** a long sum that follows nine or more short ones still pays for the word, and the first short one after a run of long ones takes the tree.

## Result
µs with 16 ranks as 4 nodes on an idle AMD EPYC, as the medians of three runs in turn. The slower code was not timed again.

| | 960cbcf4, before the word | now | MPICH 4 |
|---|---|---|---|
| a sum of 8 KiB | 51, 51, 48 | 47, 53, 46 | 109, 112, 114 |
| that and one of 16 bytes | 71, 77, 71 | 71, 68, 73 | 182, 159, 150 |

## Tests
`Carriers.ARepeatedRoundOfLongAndShortSumsCrossesOnlyOnceForEach` counts crossings and writes. `AllRanksHearOfAnotherLengthWhateverLengthTheyExpect` makes the mistake under each expectation.
