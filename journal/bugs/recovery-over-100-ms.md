# Some recoveries on 1,000 machines take over 100 ms

**How it showed.** On 1,000 virtual machines, 15 of 224 recoveries took longer than P3's 100 ms. With 4,096 ranks as 1,000 nodes
of one virtual host of 32 cores, it depends on how much processor time that host loses to others. When it lost 12%, none of 100
recoveries in an incast and 14 of 200 in a storm were over, and the longest took 171 ms. When it lost 27%, 41 of 99 and 113 of
206 were over, and the longest took 305 ms.

**Cause.** Not known. On one host 31 agents share each core, and a recovery waits for nearly all of them. Whether the slow ones
also wait for something of ours, such as a timer or another recovery, has not been found out.

**Still open.** No fix has been tried. A pass on one host would not prove the promise on 1,000 machines.

**Test.** `make test-100-ms` runs `tests/e2e/recovery_time.py`, which needs 32 idle cores. The form for real machines is in
`bench/scale`.
