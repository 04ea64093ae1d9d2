# An idle connection kept waking its rank during a long recovery

**Found by.** The simulator's seeds 266449 and 333226. [The farewell of idle connections](healthy-job-reports-lost-connections.md) caused it.

**How it showed.** A lasting fault held up a strict recovery, and the simulator found the job busy but getting nowhere. Its idle times are far shorter than the real ones, and no real job showed it.

**Cause.** A close that fell due in a stop was put off by just the idle time, again and again.

**Fix.** It is put off by 100 ms more.

**Test.** `sim_long_stop` replays the first seed. A change to the protocol may alter what that seed does.

**Cost.** Such a connection closes up to 100 ms later.
