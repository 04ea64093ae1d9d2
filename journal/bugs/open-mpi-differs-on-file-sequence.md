# One file sequence differed from Open MPI's

**How it showed.** When the model of files [was checked against Open MPI](../files-of-our-own.md), one of 400 sequences differed
for no known reason. If the model was wrong there, so is Sluice, which agrees with it.

**Cause.** The seed and the number of ranks were not recorded, so we cannot name that very sequence. We played seeds 1 to 400 on
Open MPI 4.1.4 again, with every `--no-...` option, on 1, 2 and 3 ranks, and with both the first version of the test (`178fb85`) and
today's. Of those 2,400 sequences 121 differed. Each was played again with Open MPI's `fcoll individual`, and with the extent
of every inner type compared too. They fall into three kinds, each a fault of Open MPI's. Only the two seeds that are named
were followed step by step.

| Sequences | What Open MPI does |
|---|---|
| 82 | It gives a type with unaligned parts another extent than the standard does. A struct of a `char` at 9, a `wchar_t` at 10 and two `int` at 0 has extent 20 there, and 16 in the standard, MPICH and Sluice. The test compares only the outermost extent. So inside a resized type this shows as wrong data, and does not look like padding (seed 158 on one rank) |
| 38 | On 3 ranks it moves wrong bytes, in some cases only in some runs. They agreed with the model when played with its two-phase algorithms switched off |
| 1 | It returns a mixture of two writes in atomic mode, at a different byte in each run. `strace` shows that it locks none of those bytes (seed 111 on two ranks) |

**Fix.** None is needed. Sluice agrees with the model on all 1,200 of today's sequences.

**Test.** `files.random.*`, as before.

**Cost.** None.

**Review.** The reviewer built the test with Open MPI again. Seed 158 differs on one rank, and the struct above has extent 20
there and 16 in MPICH and Sluice. Seed 111 differed in three of three runs, each at another byte, in an atomic read that races
with a write. Sluice agrees with the model on the 1,200 sequences. The 38 sequences on 3 ranks were not played again.
