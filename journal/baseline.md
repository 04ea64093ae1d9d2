# The baseline

`fbaa7b99ee4a8d685aaf727bd4aacd425b96a7b3`, tagged `baseline`, is the first commit whose build runs
the main job from start to finish. Later speed figures are quoted against it.

Its first run on real machines: 256 ranks on 32 one-core machines, round trip 1 ms.

| `main_job` options | step p50 | recoveries | recovery p50, max | resent |
|---|---|---|---|---|
| defaults | 23.7 ms | 0 | | |
| `--collectors 1 --burst 40 --late-every 1 --late-ms 700` | 849 ms | 15 in 15 steps | 8.3, 50.0 ms | 3.8% |

Bare sockets on the same machines took 3.9 ms for two tree waves, and moved 339 MB/s at best into
one machine.
