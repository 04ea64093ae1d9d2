# A thousand machines

This was the first run, with the recovery that waited for every machine. Its figures are in
`bench/results/2027-01-04-1000.jsonl`, and [the second run](second-thousand.md) has its own entry. This is what we expected, and what went wrong.

## The model was off by five

It [gives](a-hundred-thousand.md#how-far-to-trust-it) 19 ms as reported, and 78 with dearer packets and slow wake-ups. We measured 94. Its machines are all
alike and never stall, while a real wave ends when the slowest of 1,000 has had its turn.

| | machines | p50, ms |
|---|---|---|
| two idle waves on bare sockets, radix 10 | 999 | 31 |
| the main job, whose ranks are waiting by the time of the overflow; collector on the root | 512 | 25 |
| an incast while all ranks compute | 256 | 48 |
| the same | 1,000 | 94 |
| a storm, where an alert often has to wait for the last recovery's confirmation | 999 | 109 |

So an idle job is near the floor, and the rest comes with busy cores. Timers fired up to 104 ms late: 18 machines
account for the 43 slow recoveries in which that was the longest stall. We take that for the hosts' throttling of busy machines: on 128,
[a real-time agent changed nothing](routing-and-radix.md#who-gets-the-core). It was not proved here.

What has been tried against the recovery's time, in all: relays against direct links (30 against 70 ms on 128); radices 4 to 32 (flat);
priorities (nothing); [TCP's timeout](link-tcp-settings.md) (fewer long stalls); and [a quiet network](quiet-recovery.md) (81 to 53 ms on 256).

## Left open

- **Stalls of 42 to 46 ms** on the links of the root's children, in a third of the recoveries on 512 machines. That looks like a delayed
  acknowledgement in the tunnels. We built two trials: a parent that nudges a silent child every 8 ms, and a least timeout of 5 ms. The first never
  got to run. The second ran once, at 115 ms on 998 machines against 82 in a later run on 1,000, and was dropped.
- **Radix 32** saves a level at 1,000, and on bare sockets took 26 ms against 31 for radix 10. Its run failed to start.
- **An alert straight to the root** would save two of twelve hops.
- **Links that a job could do without.** One that cannot be opened in 25 s ends the job, even if its traffic could take another relay.

## Starting

Ten of the first eleven starts on 998 to 1,000 machines failed. Each time a few machines of the 1,000 could open no new path through their tunnels, for a minute or
more; a plain `connect` timed out too. We first took it for two bad machines and replaced them, which took four and a half minutes and
was no cure, since others had the same trouble next. What helped was to open each machine's paths over 15 s, and to keep them open. Those
failures used the time that was meant for the radices, for direct links, and for the curve's point at 512.

Later a machine died by itself, 120 s into an incast. It first held up one recovery for 3.6 s, and was named for it. Then it fell silent, and
the 999 others all ended with the same line, within 1.2 s of each other. The raw results have only machine 0's.
