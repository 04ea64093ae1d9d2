# When the work of a call is done later, or by another thread

A nonblocking operation is finished by whichever thread makes progress, long after the call that began it.
A program that turned on flush-to-zero after `MPI_Init`, as wave codes do, got different bits on different
ranks from `MPI_Iallreduce`. The background thread still had the modes that it had inherited at its start.

## Predefined reductions

Copying the starter's modes to the background thread would have made the blocking and nonblocking calls
agree, but ranks with different modes would still differ. So the kernels run in IEEE 754's default modes,
always. The price is that a sum of subnormal numbers is no longer flushed to zero, as it is with MPICH.

Saving and restoring the whole environment with `<cfenv>` costs about 270 ns, mostly for the x87's state.
That is too much beside an allreduce of 700 ns. Only `long double` and `REAL*16` pay it. `float` and `double`
depend on the MXCSR register alone, which is read twice and written only if it differs. Integers pay nothing.

| Best of 15 runs on a busy host, in ns | Before | After |
|---|---|---|
| `MPI_Allreduce` of one double on 2 ranks | 806 | 700 |
| the same with flush-to-zero | 814 | 720 |
| `MPI_Reduce_local` of one double | 67 | 80 |
| the same with flush-to-zero | 66 | 47 |
| `MPI_Reduce_local` of one long double | 76 | 345 |

All but the last row is noise. The exception flags are restored too. Otherwise the program would see them
only when its own thread had done the work, and the x87 traps on an old flag as soon as it is unmasked.

## The program's own code

A user's operation was already kept off the background thread, which settles its stack, locale, `errno` and
thread-local data. But it ran in the modes of whichever later call made progress. A nonblocking reduction now
records the modes at its start.

The background thread blocked every signal. A fault in a write-protected receive buffer, which is how
incremental checkpoints find changed pages, therefore killed the rank without running the program's handler.
`SIGSEGV` and `SIGBUS` are now left unblocked.

## Objects that are freed while in use

`MPI_Type_free` deleted the attributes at once, although a pending reduction still hands that type to the
user's operation. An error handler has the same claim on a freed communicator. Attributes now live until the
last reference goes. That often happens under the runtime's lock, where a callback that calls MPI would
deadlock, so the callbacks wait for the end of the call.

A request that the program has freed is reclaimed lazily, at different times on different ranks. A
communicator's delete callback may be collective, so such a request gives up its communicator at once.
