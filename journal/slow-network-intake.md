# The intake on a slow network, and what each kind of credit gains

**Problem.** On 48 machines of 8 cores with round trips of 3 ms, MPICH's collector took in 226 to 288 MB/s and ours 205 to 246. Credit's round trips were the suspect.

## On one host

48 network namespaces with a rank each are joined by a program that delays each packet by 1.5 ms, at 10 Gbit/s, on 8 cores. The job is
`main_job --steps 40 --warmup 10 --burst 32 --busy-factor 2 --compute 0 --late-every 0`, which brings 7 MB a step to the busiest collector. Each cell has the p50 step of three alternating runs, in ms.

| | |
|---|---|
| as it is | 28.3, 29.8, 29.5 |
| no standing credit | 35.4, 31.3, 31.8 |
| no heavy pairs | 37.4, 36.3, 41.0 |
| heavy pairs with their links, but no more credit | 30.1, 29.9, 33.2 |
| no guess from the last burst | 31.1, 30.9, 31.9 |
| no lending in batches | 30.5, 29.0, 34.6 |
| loans four times as large | 29.1, 29.5, 32.5 |
| and four times as much on each link, and twice in all | 28.5, 30.5, 29.3 |
| eight times the standing credit | 23.5, 21.5, 22.3 |
| no relays | 21.5, 22.0, 21.7 |
| both | 19.3, 20.1, 17.8 |

## The question for real machines

That network is limited by delay alone, and MPICH cannot run on it for lack of cores. Do the last three rows also gain where each packet costs the collector's machine
processor time, and does [the longer spin](spinning-and-sessions.md) lose there, as it once did? 36 machines are about the fewest that have relays.

## On 36 machines of 8 cores

They are virtual, with round trips of 2 ms, and their traffic passes through tunnels that use their own cores. The job has 288 ranks and the defaults, but no lateness.
MPICH 4.0.2 has its best settings. Each cell has the mean step of three alternating runs, in ms. The hosts were busier in the second sitting.

| | first sitting | second, without shortcuts |
|---|---|---|
| MPICH | 33.8, 30.4, 29.5 | 27.6, 34.5, 36.2 |
| `bd9037a` | 39.6, 41.4, 32.2 | |
| with sessions and the new spin rule | 48.4, 47.9, 39.7 | 34.5, 38.8, 65.3 |
| that, but the old spin rule | 43.9, 46.5, 34.1 | |
| without shortcuts | 37.5, 34.8, 35.0 | |
| eight times the standing credit | 24.8, 23.0, 25.7 | 32.5, 36.1, 34.9 |
| that, with the old spin rule | | 24.5, 39.4, 41.2 |
| four times the standing credit | | 34.5, 29.3, 48.7 |
| no relays | 28.0, 23.5, 29.3 | |
| no relays, and eight times the standing credit | 25.3, 25.1, 24.1 | 24.2, 42.4, 39.6 |
| loans four times as large | | 35.6, 60.2, 47.8 |
| three times the credit for heavy pairs | | 36.9, 47.2, 41.6 |

So the suspect was right, and [the earlier verdict](collector-intake.md) that the round trip costs an incast nothing holds only for hundreds of machines. We had guessed the same here:
2 MiB of standing credit should keep a collector busy for 8 ms. The size of a loan does not matter; needing one does. Once no loan is needed, relays cost nothing that we can see, so they stay.

## Kept: ample credit

Simply raising the standing credit would put 16 MiB in flight at every overflow. So only a flow that has borrowed gets the larger share, and only in calm times. A recovery anywhere, or a pool here with
under 16 MiB free, withdraws it for 10 s, by the means that already served displaced heavy pairs. With over 97 machines a share would cover no burst, and there is none.

On the namespaces it gives 25.2, 22.9 and 23.3 ms. In `time_incast` with 48 machines, a flood at an empty pool resends 1.2% of its bytes against 1.0%, and its first recovery takes 8.6 ms against 11.0.
At a nearly full pool it is 7.5% against 7.3%, and 11.1 ms against 11.0. The price is that a first recovery may have to drain 16 MiB, not 10, to a second collector that is being flooded but is not full.

## Each kind of credit, switched off

The namespaces were run again with 4 KiB of standing credit each, as among 512 machines. The model is `time_incast --machines 512 --burst 2 --uneven --prefill 0 --late-ms 0 --rank-skew-us 500`.
Each figure is how much longer a step takes without that kind.

| | 48 namespaces | with 4 KiB | the model | |
|---|---|---|---|---|
| standing credit | 8% | | | kept |
| heavy pairs | 27% | | | kept |
| their larger credit | 2% | 9% | | kept |
| lending in batches | 3% | -5% | 5% | kept, narrowly |
| the guess from the last burst | 5% | -1% | 2% | removed, since ample credit now covers the first column |

Without the smaller loans for a tight pool, the model's overflows resend 18.1% of their bytes, not 1.6%, so that stays too. The patch with these switches is gone.

## Back on 36 machines

The question is whether ample credit, which is smaller than the trial's and has to be earned, keeps that gain against MPICH, also with loss, and what it does to a first recovery.
The job is the same, with a new seed in each turn. Each cell has the mean step of every run, in ms.

| | no loss | 0.1% of packets lost |
|---|---|---|
| MPICH | 33.8, 30.0, 30.4, 36.5, 30.1 | 189, 205, 196 |
| `bd9037a` | 41.8, 25.7, 29.2, 25.9, 23.9 | 24.2, 27.3, 31.5 |
| ample credit, and no shortcuts | 24.1, 23.1, 22.6, 22.6, 17.0 | 20.0, 23.1, 36.8 |
| that, in a build with lanes | 21.2, 19.0, 20.3, 20.3, 17.3 | 22.1, 22.5, 38.2 |

The last row is 1.50 times MPICH's speed, and its collector takes in 415 to 507 MB/s against 293 to 355. With loss, MPICH seems to wait out TCP's 200 ms in most steps. No other peer was run.

That sitting kept no reports, so the last part of the question needs another: is the first recovery longer when it finds ample credit out, at two collectors?
The job is `--steps 3 --warmup 0 --late-every 3 --late-ms 600 --collectors 2 --burst 48`, in twelve alternating runs with one recovery each.

| | median, ms | the three longest | most MB resent |
|---|---|---|---|
| `bd9037a` | 17 | 19, 20, 25 | 2.6 |
| ample credit | 18 | 33, 35, 44 | 3.0 |

So the tail grew, probably by what was in flight to the second collector. **A flow that needs large loans even with ample credit now loses it** until its burst ends, since a flood gains nothing from it.
A unit test holds such a flood to the old 10 MiB. This was not run on the machines again. On the namespaces it costs nothing: 27.5, 28.2 and 25.5 ms, against 29.4, 27.6 and 26.9 without it, and
31.2, 31.2 and 29.2 at `bd9037a`. That is less gain than the namespaces showed earlier. The host was far busier, and we did not look for another cause.

## The roofline of the collector's machine

[On 48 machines](third-thousand.md#the-main-job-on-48-machines-of-8-cores) the lead was only 1.07, with four fifths of a step in the intake. The question for real machines: what limits the collector's machine, and how near is
the intake to that of bare sockets in the same sitting? One host has no tunnels, so it cannot say. 16 machines of 8 cores with `--burst 12` bring the collector the same 8 MB a step.

Bare sockets took in a long stream at 448 and 477 MB/s there, and Sluice its results at 461. The collector's machine was 57% idle, and the tunnel's one thread used 45% of a core. So the limit lies outside the
machine, presumably in its virtual network card. A step took 19.2 to 21.8 ms in four runs, of which the 7.7 MB from other machines need 16.6, and MPICH's took 29.6 to 31.3.

**So 16 machines do not show the loss.** What 48 add is relays, and a third of the credit for each flow. The next question, for 48 machines: which of those costs the time, or are bare sockets as slow there?

Bare sockets are slower there too. They streamed at 397, 301 and 430 MB/s in the course of the sitting. The step's 8.1 MB took them 30, 46 and 28 ms, with the waves that start the burst and find its end, and no halos.
The collector's machine was 68% idle. Each cell has the median of the runs' mean steps in ms, and their range.

| | three turns | nine shorter turns |
|---|---|---|
| as it is | 42 (30 to 47) | 44 (30 to 52) |
| no relays | 43 (32 to 57) | |
| twice the ample credit | 29 (28 to 38) | 42 (33 to 51) |
| that, and no long spins | | 37 (32 to 59) |
| twice the ample credit, and no relays | | 38 (27 to 59) |
| 24 MiB of standing credit | 43 (37 to 44) | |
| that, and no relays | 29 (28 to 31) | 36 (30 to 79) |
| both, and BBR; both, and no long spins | 32 (30 to 33); 32 (24 to 34) | |
| MPICH 4 | 62 (58 to 65) | |

Three turns mislead on these machines, as the third row shows. Turn by turn, twice the credit with no relays gains 8% at the median of nine. **We did not take it.** It would put 24 MiB in flight at an overflow, which is 60 ms of drain
at this rate, and a job of 512 machines can have neither. On the 16 machines, lanes (23.9 and 19.6 ms), BBR (19.9, 18.8), TCP's usual timeout (21.3, 19.2) and no long spins (27.3, 19.9) were within the noise of the default (21.8, 19.2), and relays
cost a fifth (27.5, 22.4). The switches were throw-away; the runs are in `bench/results/earlier`.

### The last sitting

Spinning, collectives and the reading of large halos have all changed since. The question for 48 machines: how does that code stand against all three peers and bare sockets, and do 100 recoveries with halos of 1 MiB stay under 100 ms?

This is `9ba724cc`, with no change to credit or routing. The peers' settings are those of [the third run](third-thousand.md#the-main-job-on-48-machines-of-8-cores), and all digests agreed.

| | mean step of each of five alternating runs, ms | median |
|---|---|---|
| Sluice | 36.7, 48.6, 37.3, 38.1, 28.5 | 37.3 |
| `bd9037a` | 56.1, 59.7, 33.6, 37.5, 36.8 | 37.5 |
| MPICH 4 | 49.1, 51.3, 57.9, 51.1, 48.8 | 51.1 |
| MPICH 5 | 51.1, 49.5, 45.2, 51.4, 49.9 | 49.9 |
| Open MPI 4 | 51.7, 54.8, 54.1, 50.3, 52.6 | 52.6 |
| the results alone on bare sockets, before and after | 32.1, 37.9 | |

That is 1.34 times the best peer's speed, and 1.02 to 1.71 turn by turn. **It is no gain of ours:** the first release is level, and the peers were slower than before. Four sittings on 48 machines have now given 1.19, 1.07, 1.47 (against MPICH 4 alone) and 1.34,
so the aim of 1.25 lies within what the machines vary by. Bare sockets streamed at 382 and 295 MB/s, so the bytes alone need 21 to 27 ms of the step. A sum's wave needs another 8 to 10, and the halos 3.

None of 102 recoveries with halos of 1 MiB took over 100 ms. The median was 38, and the longest 81.

### With the release's code

Acknowledgements, the pool and the limit on data in flight have changed since, and the figure with loss is older still. The question for 48 machines of 8 cores: does the final code reach 1.25 times the best peer, with
and without 0.1% loss, and are its recoveries longer than `bd9037a`'s? One host has neither such round trips nor cores for the peers' 384 spinning ranks, and 16 machines have no relays.

This is `ad849092`, with the same settings for the peers and a new seed in each turn. A cell has the mean step of each alternating run in ms, and their median.

| | no loss, 60 steps | | 0.1% loss, 30 steps | |
|---|---|---|---|---|
| Sluice | 35.9, 48.2, 50.2, 51.0, 50.2, 85.2 | 50.2 | 54.3, 55.1, 44.8, 42.4, 41.7 | 44.8 |
| `bd9037a` | 50.5, 64.0, 58.6, 55.6, 62.2, 63.9 | 60.4 | 100.6, 82.0, 77.1, 61.7, 47.0 | 77.1 |
| MPICH 4 | 59.8, 59.2, 66.0, 49.6, 54.0, 68.5 | 59.5 | 258, 288, 266, 240, 211 | 258 |
| MPICH 5 | 56.9, 69.5, 49.5, 67.3, 58.2, 84.7 | 62.8 | 232, 244, 281, 252, 213 | 244 |
| Open MPI 4 | 54.7, 68.7, 69.1, 47.9, 116.0, 108.5 | 68.9 | 259, 231, 227, 222, 232 | 231 |
| the best peer's step over ours | 1.52, 1.23, 0.99, 0.94, 1.08, 0.80 | **1.19** | 4.3, 4.2, 5.1, 5.2, 5.1 | **5.2** |

**The aim is met with loss, and missed without,** where some peer was faster in three of the six turns. Our time limit cut off a seventh turn after Sluice (49.2), MPICH 4 (77.6) and `bd9037a` (68.9).
All digests agreed, except that two peers' runs with loss reached their limit of 8 s and so had fewer steps. Every library was slower than in the sitting before. Bare sockets were not run again.

The series' incast ran without loss, in five turns with 55 recoveries for each build. Their median was 40 ms against `bd9037a`'s 38, and the longest 125 against 78. Both resent just under 5% of their bytes.
In the one that took over 100 ms, the last machine heard nothing for 66 ms.
