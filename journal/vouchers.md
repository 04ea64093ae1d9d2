# Letting a link's receiver vouch for it

**Problem.** On 500 real machines a recovery takes 61 to 92 ms, against 45 to 54 for two bare waves. [Other shapes](recovery-shape.md) and [shorter timers](tally.md#real-machines) had gained nothing.

## Where the model's time goes

A throw-away patch of `time_incast` noted each machine's stop and resume on the model's one clock. These are means in ms from the first rejection, of about 78 recoveries each:

    build/tests/time_incast --machines 500 --ranks 2000 --message 16384 --steps 10 --late-ms 100 --halos --stalls 2 --seed 1    # seeds 1 to 8

| | 98% stopped | decided | 98% resumed | all resumed | *if each had the resume 2 ms after the decision* | names fenced |
|---|---|---|---|---|---|---|
| as it is: reports after 8 ms and 4 more a level, a fence after 25 | 13.7 | 36.2 | 49.6 | 68.8 | 64.7 | 8.3 |
| reports after 4 and 2, a fence after 12 | 13.2 | 35.4 | 49.1 | 74.2 | 70.9 | 9.1 |
| reports at once and 2, a fence after 12 | 12.9 | 34.8 | 47.9 | 70.6 | 67.2 | 9.0 |
| *a bound:* no link between confirmed machines counts; today's timers | 13.3 | 34.8 | 48.1 | 70.9 | 66.5 | 6.7 |
| *that bound,* reports at once and 1, a fence after 12 | 13.2 | 26.4 | 39.6 | 60.8 | 58.0 | 8.1 |
| **vouchers,** reports at once and 2, a fence after 18 | 13.4 | **28.5** | **42.2** | 66.5 | 61.0 | **7.6** |

The last machine's resume is the longest stall that happens to follow the decision, and varies by 5 ms from that alone. So compare the second and third columns.

- **No other way for the stop or the resume can gain much.** They already take two disjoint trees. A resume that reached every machine in 2 ms would end only 3 to 5 ms sooner. So rows and columns were not built.
- **The time lies between the stop and the decision, and two things hide each other there.** Shorter timers gain nothing, since links then fill the fence. Vouchers alone gain nothing, since the timers run on. We had only ever tried one at a time.

## Vouchers

Today a sender learns from an acknowledgement that its link is empty, and reports again. That needs it awake twice. With vouchers, each machine's first report also lists how many records each link has brought it, and each undrained link carries the sender's count.
A root drops the links whose counts agree. A relay vouches only for what it had received when it confirmed, and so already answers for. The acknowledgements stay for all else, and a report that would outgrow a record goes without its vouchers.

**It is not shipped,** and [on 500 real machines it later gained nothing](early-acknowledgements.md). A gain of 5 to 9 ms in this model has [once before](tally.md#two-levels) become 1 to 3 on real machines, and every leaf would send a second report up each tree.
The commit "Try letting a link's receiver vouch for it in a drain" has it, behind `VOUCH=1`. It passed 2,000 seeds of the simulator; the spin model of the drain does not know it.

## Large halos

An incast with `--halo 16K` and `--halo 1M` in turn, twice each, on 16 cores of a host whose other cores were busy. Times are in ms, and nobody was fenced.

| | 16 KiB: median, longest | 1 MiB: median, longest |
|---|---|---|
| 16 nodes of one rank, with a core each; 55 recoveries | 4.7, 13 | 4.1, 36 |
| 128 nodes of two ranks; 127 and 80 recoveries | 2.0, 7 | 6.3, 22 |

So large halos leave the median alone where ranks have cores, and add 4 ms to it on a crowded host. They make the longest about three times as long in both.
