# Clocks, limits and tools that belong to the user

[The audit of a user's day](audit.md#a-users-day) left four findings open, and one timeout that nobody had explained.
This entry says what caused each, and what was done about it.

## A rank with a clock of its own

A rank and its agent compare times through shared memory, and the agent treats a time in the future as a stray store. In a time
namespace, a rank's monotonic clock has an offset. Ahead or behind, its first overflow was then reported as overwritten memory. A
job that did not overflow fared no better if the clock was behind: the rank's heartbeat was too old, and the job failed after 11 s.

There were three ways to give both the same clock:

- **Estimate the offset from the agent's heartbeat.** That heartbeat can be seconds old, and an error in one direction shortens the
  reported time of a recovery, which P3 forbids.
- **Compare both monotonic clocks with the date,** which no namespace changes. But if the date is set between the two readings, an
  ordinary job gets a wrong offset. A rare failure of ordinary jobs is too high a price for an unusual one.
- **Ask the kernel.** `/proc/self/timens_offsets` is exact, and is zero in an ordinary job. This is what we do.

The first plan had every process subtract its own offset. That would have broken a job that works today: one that is wholly inside a
single namespace, and whose ranks have no `/proc`. So the agent publishes its offset, and a rank shifts its clock only if it knows
both. `MPI_Wtime` is not shifted, because a program may call it before `MPI_Init`.

## Limits on address space and on processes

A rank makes three large mappings and two threads. Naming the one that failed would have told the user to raise `ulimit -v` up to five
times. So a rank adds up its whole need before it maps anything. The agent turned out to map the shared memory twice at once, which
doubled its own need for no reason.

The false "exited without calling MPI_Init" came only under another launcher. There the agent does not learn a rank's exit code and
assumed 0, which is what a program that is no MPI program gives. But such an agent knows of a rank only because it is in `MPI_Init`.
`sluice run` also needed a new thread to print any line, including the one that says that there are no threads left.

Scanning the limit showed something that we had not expected. A job that runs with 130 MiB failed in 6 of 12 runs with 256 MiB, and in
none of 12 with 258 MiB. The C library reserves 64 MiB for each thread that calls `malloc`, if there is room, and two such threads
left nothing. `MALLOC_ARENA_MAX=1` cured it in 12 of 12 runs. The library could set that itself, but it would slow the program's own
threads, so it is only documented.

## valgrind's uninitialised tags

An uninitialised tag could have meant that stray bytes of memory were sent to the network, so a suppression was not enough. A program
of ten lines that calls only OpenSSL 3.0.19, with a constant key and a constant message, gets the same report from valgrind 3.19 at
every length that we tried. With `OPENSSL_ia32cap` set to hide AVX, or to hide carry-less multiplication, the report goes away and the tags
are the same, bit for bit. So the tag depends on nothing but its inputs, and it is valgrind that cannot follow OpenSSL's AVX code.
We did not find the instruction at which it loses track.

A file of suppressions would have to be found and named by every user. Sluice instead marks such a tag as defined, with valgrind's
own macro. The payload is not marked, so a program that sends uninitialised bytes still hears of it.

## OpenMP threads that only a wrapper asks for

`MPI_Init` sees the variable that the launcher could not, and gives up a default binding that has fewer processors than
`OMP_NUM_THREADS`. It is the state that a rank already enters when it leaves a crowded core, so nothing else had to change. It comes too late for
threads that already exist, and for `OMP_PROC_BIND`, whose places are fixed when the program is loaded.

## 512 threads on a fifth of a core

Four ranks ran 128 spinning threads each for 14 s, in a cgroup with a quota of 0.2 core, on a busy host with 32 cores. We guessed that
the job was only slow, and that was wrong. Of 8 runs, 2 failed: once a rank and once an agent was said to have stopped. MPICH
finished 4 of 4, and Open MPI 1 of 1.

The control was the same load without any MPI, beside a thread that only sleeps for 250 ms at a time. In 6 of 24 processes, one such sleep
lasted for over 11 s, and the longest took 14.2 s. So the kernel really gives a thread no turn for that long, and no heartbeat could
do better.

An agent could excuse a rank whose watchdog is runnable, as `/proc` would show. But the agent starves in the same way, and other
machines cannot tell that from a machine that has frozen. Half a remedy did not seem worth a change to the detection of failures. With
`--silence-limit 60s`, 3 of 3 runs finished.
