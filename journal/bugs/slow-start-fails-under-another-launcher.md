# Under another launcher, five minutes of work before `MPI_Init` fail the job

**Found by.** The developers, who had written it down as a limit.

**How it showed.** One rank is alive, and reaches `MPI_Init` over five minutes after another. The job fails, although computing outside MPI for any time is to be no failure.
The limit was 30 minutes at `bd9037a`.

A task that has the library, never calls `MPI_Init` and exits with 1 also ends the others. That part is as promised: it cannot be told from a rank that has crashed.

**Cause.** [Some losses before `MPI_Init`](lost-rank-at-hosted-start.md) cannot be seen, so the wait has a limit. That also applies to a rank whose sentinel sees it alive.

**Still open.** No fix was built. The limit could count only while some rank has no sentinel, but those who wait cannot learn that of another host: PMI shows what others have put only after the barrier
that the slow rank has not reached. And a wrapper that works for minutes before its program has no sentinel at all. Without the limit, each of those unseen losses would hang the job for ever.

**Test.** Expected to fail: `tests/launch/under_mpiexec/long_slow_start.py`, which takes five minutes and is part of `make test-verdict`.
