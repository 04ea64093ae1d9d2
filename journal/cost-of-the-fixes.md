# What the fixes of 0.2.0 cost the main job

Some fixes touch the path of messages: a test of a flag in each call, a load in each read of a lane, wider stamps, and the match of a wildcard receive with its probe.
`bed7af62` and `e8d91324` took turns on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Each ran 32 ranks as 4 nodes: 10,000 steps with
[the defaults](../bench/README.md#the-main-job-main_job), and 300 of the flood. Every run of a case gave the same digest. The figures are thousands of timesteps an hour.

| Turn | Defaults, before | Defaults, after | Flood, before | Flood, after |
|---|---|---|---|---|
| warm-up | 2,939 | 3,260 | 183.2 | 173.3 |
| 1 | 2,793 | 2,905 | 175.4 | 167.7 |
| 2 | 3,514 | 3,495 | 181.3 | 183.1 |
| 3 | 3,197 | 3,207 | 174.1 | 181.8 |
| median of 1 to 3 | 3,197 | 3,207 | 175.4 | 181.8 |

No cost shows, but the turns differ by more than a cost of a few percent would. The flood was 4 and 5% slower in two of the four.

Later fixes added a check of the descriptor before each of a rank's socket calls, and a timestamp to each of an agent's reads. The same comparison with `06a6a74f` gave:

| Turn | Defaults, before | Defaults, after | Flood, before | Flood, after |
|---|---|---|---|---|
| warm-up | 3,728 | 3,765 | 190.1 | 196.3 |
| 1 | 3,838 | 3,811 | 216.0 | 191.2 |
| 2 | 3,791 | 3,761 | 205.8 | 180.6 |
| 3 | 3,696 | 3,748 | 180.1 | 171.8 |
| median of 1 to 3 | 3,791 | 3,761 | 205.8 | 180.6 |

The defaults are within 1%. **The flood was slower in all three turns, by 5 to 12%,** though not in the warm-up. The host slowed by a sixth meanwhile and the new code always ran second,
so part of that may be drift. We have not found which fix costs the rest.

Then eager messages got a serial, and collectives a ledger. With `50dea7e2`:

| Turn | Defaults, before | Defaults, after | Flood, before | Flood, after |
|---|---|---|---|---|
| warm-up | 3,663 | 3,623 | 170.1 | 215.3 |
| 1 | 3,708 | 3,561 | 179.5 | 190.3 |
| 2 | 3,478 | 3,471 | 207.3 | 183.0 |
| 3 | 3,691 | 3,713 | 185.9 | 211.7 |
| median of 1 to 3 | 3,691 | 3,561 | 185.9 | 190.3 |

The defaults range from 4% slower to 1% faster. **A step's sum took about 9 µs longer in every turn,** which is 1% of the step. The flood's turns now differ both ways, so its earlier loss may have been noise.

The last fixes postpone contested receives, and read the clock at a wake-up. With `729d4410`, on a host whose virtual processors had to wait:

| Turn | Defaults, before | Defaults, after | Flood, before | Flood, after | Processors waited, before and after |
|---|---|---|---|---|---|
| warm-up | 3,582 | 3,052 | 168.3 | 178.9 | 1.8 s, 4.6 s |
| 1 | 3,167 | **1,189** | 181.9 | 182.3 | 5.5 s, 114 s |
| 2 | 3,396 | 2,971 | 175.1 | 180.8 | 3.2 s, 6.2 s |
| 3 | 3,476 | 3,507 | 178.9 | 177.5 | 2.0 s, 1.2 s |

The speed follows that wait, so we took five more turns, with all the fixes, at `0443da8e`. This time a long wait hit the old code, in its warm-up.

| Turn | Defaults, before | Defaults, after | Flood, before | Flood, after |
|---|---|---|---|---|
| warm-up | 1,579 | 3,581 | 195.9 | 189.9 |
| 1 | 3,756 | 3,794 | 207.7 | 193.6 |
| 2 | 3,797 | 3,388 | 214.9 | 173.0 |
| 3 | 3,793 | 3,743 | 203.8 | 173.3 |
| 4 | 3,684 | 3,743 | 188.0 | 202.5 |
| 5 | 3,800 | 3,833 | 196.3 | 221.6 |
| median of 1 to 5 | 3,793 | 3,743 | 203.8 | 193.6 |

**By these medians, all the fixes together cost the defaults 1%, and the flood 5%.** Single turns range from 11% slower to 2% faster, and from 19% slower to 13% faster, so neither figure is beyond the noise.

The main job uses no windows, Fortran or GPU. What those fixes cost is in [their entries](bugs/README.md).

## Fortran

An independent tester built 14 outside programs with and without the options that `mpifort` adds at `1de659c8`, and took the user CPU seconds of one rank, alternately, three times each.
The host was so busy that one binary's runs differed by up to half, so a ratio of 0.85 to 1.15 says nothing.

| Program | With | Without | Ratio of the sums |
|---|---|---|---|
| NAS CG class A, `-O3` | 1.2 1.3 1.6 | 1.1 1.1 1.3 | 1.19 |
| NAS MG class A, `-O3` | 1.4 1.9 2.2 | 1.3 1.4 1.5 | 1.31 |
| NAS FT class A, `-O3` | 2.8 1.9 2.1 | 2.4 2.1 2.3 | 1.02 |
| NAS EP class A, `-O3` | 4.2 4.2 3.8 | 3.9 4.2 3.7 | 1.04 |
| NAS LU class A, `-O3` | 22.0 23.3 21.0 | 22.1 20.8 21.9 | 1.02 |
| NAS SP class A, `-O3` | 29.7 30.0 36.2 | 33.6 30.4 34.5 | 0.97 |
| NAS BT class A, `-O3` | 35.4 36.4 40.3 | 34.0 35.9 33.6 | 1.08 |
| CloverLeaf, `-O3 -march=native` | 1.2 0.9 1.1 | 1.3 1.2 0.9 | 0.93 |
| SPECFEM2D, `-g -O2` | 3.3 3.8 2.9 | 2.8 3.5 3.1 | 1.06 |
| OpenSWPC, gfortran 16, `-O2 -ffast-math` | 8.3 10.6 7.7 | 6.3 8.0 7.3 | 1.23 |
| CaNS, `-O3` (one `use` added) | 2.6 3.0 2.5 | 2.2 2.4 2.4 | 1.15 |
| SPECFEM3D, `-g -O2` | 15.0 14.9 14.6 | 14.4 16.8 16.2 | 0.94 |
| AxiSEM, `-O3 -march=native` | 8.7 7.7 5.9 | 7.9 5.7 6.1 | 1.13 |
| WaveQLab3D, `-O5` | 4.6 3.9 2.3 | 3.5 2.5 2.8 | 1.23 |

`-fno-tree-pta` can keep a stencil from being vectorised, which made one [2.5 to 5 times slower](bugs/nas-cg-is-wrong-with-gfortran-16.md).
