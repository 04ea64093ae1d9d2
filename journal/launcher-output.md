# Forwarding the ranks' output

**Problem.** Lines from thousands of ranks must not mix, a reader that stalls must not silence an
agent (ten seconds of that ends the job), and a rank whose agent has died must still be able to print:
that is when its last words matter.

**Options.** Only the third was built; the others were dropped on paper.

1. A thread in each agent. With 1,000 local agents they need a lock across processes, and an agent
   that is stopped while holding it stops everyone's output. Output dies with the agent. And the agent
   holds two pipes for each rank, which every `vfork` then copies and every `exec` closes.
2. One Unix socket shared by all ranks, split by sender with `SO_PASSCRED`. It needs no descriptors for
   each rank, but `/dev/stderr` cannot be opened when it is a socket, and wrapper scripts do that.
3. One process for each `sluice run`, which is sent each rank's pipes over a socket. When it nears the
   hard limit on open files it forks a successor for the further ranks.

While its watchdog runs, a rank also holds reading ends of its own pipes, so killing every Sluice process gives it no
SIGPIPE. It [used to hold them for good](bugs/ranks-left-after-kill-9.md).

**Figures**, with both limits on open files at 1,024, on 32 cores that other work kept at a load of
about 80: start, `MPI_Init`, a barrier, `MPI_Finalize` and exit took 2.0 s for 4,096 ranks as 1,000
local nodes, and 1.8 s as 512. 3,001 ranks on one node took from 1.4 to 8 s. We suspected the low limit,
but alternating runs showed it to be the load: one agent starts its ranks one after another, and
each `vfork` waits for a core.

**What went wrong.**
- Killing a local agent gave two job-fatal lines: the launcher's, and one from an orphaned rank. Ranks
  now keep quiet when their agent has a launcher above it.
- A rank that printed a line and crashed lost it, though not under MPICH: the C library buffers a pipe
  by the block. The test program had hidden this by setting line buffering itself. `MPI_Init` then set it,
  which overrode a program's own earlier `setvbuf`. A stream does not show whether full buffering was chosen
  or is only the default, so the library now sets line buffering when it is loaded, before the program can choose.

## Lost output

With standard output on a full disk, `sluice run` printed a warning and exited with 0, so a batch script went
on with half a result. A reader that closed its pipe got no warning at all, on the theory that it
wanted no more. But `| gzip > file` on a full disk closes the pipe too.

We could end the job at the first lost byte, as SIGPIPE ends a Unix tool. That would throw away a long run whose
results are in other files because its log was lost. So the job runs on, and only the exit code changes. The
loss is often known only after the ranks have exited and the report is written, because the forwarder lags
behind them. Making the job's end wait for the forwarder would let a stalled reader hold up every machine,
so the report is corrected afterwards instead.

## Prompts

Forwarding whole lines hid `printf("Continue? "); fflush(stdout)` until the user had answered it. MPICH passes on every
piece as it comes, and so mixes the ranks' lines. We first thought of showing any rank's unfinished line after a pause.
But a program in which every rank prints "Step 7... " and, a minute later, "done" would then have every line
split. Only rank 0 can read an answer, so only its lines are shown early. While such a line is open, the forwarder
waits up to 2 s for its end before it writes another rank's. It waits once for each line: otherwise a row of
progress dots would hold up all other output again and again.

## `ulimit -f`

A limit on file sizes killed `sluice run` with SIGXFSZ before any rank had started, because the memfd of the shared memory
counts as a file. Raising the limit for a moment does not work, since a shell's `ulimit` lowers the hard limit too.
Many small memfds would need hundreds of descriptors under a limit of 1 MiB. System V shared memory is not a file, so we
use it when the limit is too low. We do not use it always, because a rank in a container with its own IPC namespace cannot reach
it. The launcher also blocks SIGXFSZ now, so output or a report past the limit gives an error line.
