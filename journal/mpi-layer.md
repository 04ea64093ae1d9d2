# The MPI layer: errors, handles, and the cost of a call

**Problem.** An 8-byte hop inside a machine takes about 0.3 us, so this layer may add only a few
nanoseconds. It must still check every argument, and never run an error handler under the runtime's lock.

**Choice.** Errors are C++ exceptions that stop at `enter()`. The good path has no return codes to pass
along, and unwinding drops the lock before the handler runs. Handles are looked up without a lock, and
predefined objects are not reference-counted. Requests come from a pool under the runtime's lock, which
their calls hold anyway. Return codes were not tried.

**Measured** with calls to `MPI_PROC_NULL`, which run the whole layer and take the lock but send nothing
(thread CPU time, best of 9, on a heavily loaded machine, so only the proportions are reliable):

| | Sluice | MPICH 4.0.2 |
|---|---|---|
| `MPI_Send` | 47 to 60 ns | 8 ns |
| `MPI_Irecv` + `MPI_Wait`, request copied into the pool | 176 to 179 ns | 25 ns |
| the same, request built in place | 153 ns | |

In the profile, the layer's own code for `MPI_Send` has under 3% of the samples. The mutex and the
counter in `Runtime::Call` have 45%, shared by four calls. That is where to look for more.

**What went wrong.**
- Created handles first had only their top bit set. The first five datatypes then had the handles of
  `MPI_FLOAT_INT` and the other pairs. They now have both top bits.
- The first library exported no function at all: a definition inside a namespace did not get the
  visibility of its declaration in mpi.h. A test now compares the exports with MPICH's.
## The temporary of MPI_Sendrecv_replace

P5 allows a call only a small constant, and this one takes as much as its message. We looked for a bounded
way and there is none. Let the peer call `MPI_Ssend`, overwrite its buffer, and then call `MPI_Recv`. That
program relies on no buffering, so by P2 it must finish. Between the peer's two calls both messages exist,
and the program has lent us room for one. `tests/mpi/blocking.c` has this case.

When both halves are matched, as in a halo exchange, pieces could be swapped through a small window. But a
peer that is late cannot be told from the one above, so the call would have to wait for a while and then
allocate after all: slower, and no bound. We kept the temporary, and [docs/limits.md](../docs/limits.md) lists it.

## Large counts and persistent collectives

**Problem.** MPI-4 gives each collective six entry points: blocking, nonblocking and persistent, each with
`int` and with `MPI_Count` counts. mpi4py 4 calls only the large-count ones. Written out, they would be 99
functions that differ in a word or two.

**Choice.** Below the entry points every count was 64 bits wide already, so the two widths share one text,
which a macro compiles in two namespaces where `Count` means different types. We did not make the `int` form
call the `_c` form: errors would carry the wrong name, and the vector collectives would have to copy their
arrays of counts. `IntegerArray` reads either width in place. Nothing in the data path had to change: a
message of more than 4 GiB arrived whole at the first attempt. Its test maps the same 15 MiB again and again
to stay small.

**Persistent collectives cannot be nonblocking collectives started later.** A nonblocking collective takes the
communicator's next number as its tag, but MPI lets each rank start its persistent collectives in an order of
its own. So a persistent collective gets its tag when it is made, from a range that the other collectives
never use. Sharing one range would be wrong too: a job that runs 20,000 collectives a second wraps 31 bits in
30 hours, and would then reuse the tag of a request made at its start.

**Their scratch space needed a bound of its own.** Nonblocking collectives run four at a time, oldest first,
which is safe because all ranks start them in the same order. With persistent ones that rule can deadlock. Our
first version therefore ran all of them at once, each with its own scratch space, which broke P5: 48 pending
reductions of 1 MiB held 50 MiB on one rank. Now the large ones draw a ticket from rank 0 once every rank has
started them, and run in the order of the tickets. That costs a barrier and a short broadcast for each start,
so collectives with little data do without.
