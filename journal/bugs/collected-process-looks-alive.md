# A sentinel sometimes missed the crash of its program

**Found by.** A tester who tried to break the fix of [lost-rank-at-hosted-start](lost-rank-at-hosted-start.md).

**How it showed.** On a busy host, 1 of 96 jobs whose rank was killed before `MPI_Init`, as `./prog | cat`, waited without a line.
`launch.hydra_arrival` failed by chance for it.

**Cause.** `os::state_of` called a process alive while its parent was collecting it. The sentinel looks twice, and believed the second look.

**Fix.** A process whose status can no longer be read, or shows it as dead or without threads, has ended.

**Test.** `AProcessStaysEndedWhileItsParentCollectsIt` in `tests/unit/os/process_state_test.cpp`.

**Cost.** None.

**Review.** The reproduction and `launch.hydra_arrival` passed on a busy host. The rest was only read: a status that cannot be read means an end only if `kill` finds no such process.
