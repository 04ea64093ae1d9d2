# Crashes that no parent sees

**Problem.** We learned of a crash from `waitpid`. Two common crashes do not arrive there in time. A process with
tens of gigabytes takes minutes to write its core dump, and its parent hears nothing until then. And when
the rank is a wrapper script, the script collects the dead program and may go on. In both cases the
heartbeat stopped, so after 10.9 s the rank was called "stopped", which sends its user looking for a debugger or
for swapping. After the grace we then sent SIGKILL, which cut the core short.

**Options.**

1. A handler for SIGSEGV and its relatives in the library. It would tell the agent at once, but it competes
   with the handlers of Fortran runtimes, Java and the sanitizers, needs a stack of its own, and misses SIGKILL.
2. A socket or a robust mutex that the kernel releases at death. Both are released only after the dump. The socket
   under other launchers had the same fault for this reason.
3. Ask `/proc` when a heartbeat is half a second late. `status` shows `CoreDumping: 1`, and field 52 of `stat` has the
   signal by then. Neither file takes the process's memory lock.

We chose 3. It costs nothing while heartbeats arrive, and the survivors have their error within a second.

**The signal below a wrapper.** Once the wrapper has collected its child, `/proc` has forgotten it. Since Linux
6.15 a pidfd remembers the status, if it was opened beforehand. So the agent opens one for each wrapped
program while that is still held in `MPI_Init`. This also corrects the cause when the script exits with 0 just
after the crash, which used to read "exited with code 0 before MPI_Finalize". On older kernels the line says only that
the rank ended.

**Testing it.** A huge sparse mapping gives a long dump, but burns a core for a time that depends on the machine.
The test instead uses fanotify to hold up the opening of the core file for as long as it likes.
