# A job failed under a higher ulimit -v than one under which it ran

**How it showed.** A program that allocates 100 MiB ran under a limit of 240 MiB, and failed under every limit from 260 to 340
MiB.

**Cause.** The C library reserves 64 MiB for each thread that allocates or frees memory, whenever there is room. It did so for
the watchdog and the progress thread.

**Fix.** Under a limit on address space, `MPI_Init` has all new threads share the first one's heap, as `MALLOC_ARENA_MAX=1`
does. A number that the user has set stands. The C library has no such setting for single threads, and fixes it for good once a
process has over eight heaps. So a program that has that many before `MPI_Init` is not helped.

**Test.** `test_a_job_that_runs_under_one_limit_runs_under_every_higher_one` in `tests/launch/failures/test_confined.py`.

**Cost.** Under `ulimit -v`, the program's own later threads share that heap too, and wait for each other if they allocate much.
This was not measured. Without a limit nothing changes.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A job under `ulimit -v` of 390 MiB
also ran under each other launcher. The cost to threads that allocate was not measured.
