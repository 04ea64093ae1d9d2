# The third run on a thousand machines, and 32,768 ranks

## The questions

1. On 1,000 machines: how long do 300 recoveries take, beside bare sockets and beside the first release? Do a pause, a kill and a cut end as P6 says at that size?
2. On 512 of them: does a job of 32,768 ranks start, overflow and fail in time, and does one of 4,096 restart?
The pool would lend neither 1,000 machines nor 500, so these go to as many as it does lend.

3. Afterwards, on 48 machines of 8 cores: do the halos' recoveries stay under 100 ms with the final code? And is the main job slow whenever no peer has run just before it, as it was in two turns of four?
