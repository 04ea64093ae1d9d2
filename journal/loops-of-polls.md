# A loop of polls that lends its core

**Problem.** With a rank on every core and no lane open, [a loop of `MPI_Test` is several times slower than a wait](survey-fourth-pass.md#what-stops-the-rest), because only a wait lends its core to the agent.
A nap at every vain poll had halved that, but would cost a program that polls between pieces of work about 0.1 ms each time.

**The rule that we tried** naps only on the core where the agent is carrying packets, and only after 12 polls in quick succession. **It is a trade and no cure, so it was removed.** The code is in 6845699a, and an earlier form in 1ef0ecb6.

Times are µs for 8 ranks as 4 nodes on 8 cores of a Zen 5, with `--lanes off`. Live jobs took nine turns, in two series. The last column has 300 polls with about 1 µs of work before each, and then a wait.

| | polled halo, 16 KiB | of 504 bytes | polled ping-pong | polls between work |
|---|---|---|---|---|
| with a wait instead | 125, 111 | 48, 46 | 22, 19 | |
| **no naps** | 236, 235 | 128, 125 | 36, 25 | 283, 286 |
| naps if polls are at most 0.5 µs apart | 218, 241 | 140, 144 | 51, 36 | 286, 282 |
| at most 1 µs apart | 124, 138 | 81, 85 | 39, 45 | 350, 362 |
| and that rank never yields | 139, 127 | 73, 69 | 43, 46 | 400, 377 |
| and it offers its core between naps too | 128, 139 | 70, 69 | 34, 33 | 364, 341 |

With a limit of 1 µs, polled halos are 1.5 to 1.9 times as fast, and the larger is near its wait. But the program that works between polls takes a quarter longer, and the ping-pong loses too.
With half that limit the halos gain nothing, presumably because `MPI_Testall` itself takes that long. So the time between polls does not tell a loop from fine-grained work.
In the earlier form, naps on every core doubled the ping-pong's time.

**Not tried:** timing the program's absence alone, from a poll's return to the next call, which would not count the poll's own length.
Turning such a poll into a short wait would reuse the wait's lending, but the rank must not then look blocked to the detection of deadlocks.
