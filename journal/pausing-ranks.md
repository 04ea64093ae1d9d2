# Resting the computing threads during a stop

## The questions for real machines

One host has no tunnels that compete with the ranks, and no hosts that hold back a busy guest.

1. On 48 machines of 8 cores, with halos of 1 MiB: is any of 100 recoveries over 100 ms, now that there are lanes and ample credit? An earlier
   trial had 7 of 161 over, with a looser flight limit. Does a pause help there? And how fast is the main job against the best peer, also with loss?
2. On 256 machines of one core: does a pause shorten the recoveries, with the waking counted, and what does each phase wait for?
   A trace of every record, with the kernel's time of its arrival, is to tell the network from the agent's wait for a core.
3. On 1,000 machines, once: how long do 300 recoveries take beside the bare sockets, and beside the first release? Do a pause, a kill and a cut end as
   P6 says at that size? And on 512 of them: does a job of 32,768 ranks start, overflow and fail in time, and does one of 4,096 restart?
