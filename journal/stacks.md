# The ranks' stacks, and the status at a front

## `sluice status --stacks`

| Option | Why not, or why |
|---|---|
| A signal to each rank, whose handler unwinds | It takes a signal from the program, cuts its `sleep` short, and gets nothing from a rank that is stopped or has blocked it |
| Running `eu-stack` or gdb | Compute nodes seldom have them. `eu-stack` attaches with SIGSTOP, which outlasts a tracer that is killed |
| **libdw in a process of its own, with `PTRACE_SEIZE`** | Chosen. systemd needs that library, so it is nearly everywhere. Ranks already let the agent's descendants trace them |

The agent gives the process 8 s, and a rank that it has stopped goes on when it ends. libdw's search for separate debugging information is switched off, since that may ask servers.
Ranks are grouped by their first thread, without the frames inside the MPI call and without the line of the innermost function. Otherwise no two spinning ranks would be alike.

A status poll answers at once, and unwinding takes longer. So the request has a number: the first poll with it starts the process, and the asker repeats the poll until every machine that answers has its stacks. Silent machines thus hide nobody, as ever.

## A crash

The handler uses libgcc's unwinder, as the one for bad buffers did. It reads names from the files' symbol tables, because `dladdr` misses static functions and needs the loader's lock, which could turn a crash into a hang.
Starting the process above would give lines too, but would put off the crash, and with it the job's error. Nothing is printed for a signal that another process has sent, or if the output is full.

## At a front

A front has no agent. It now passes a request to machine 0's keeper, over the line that it has anyway, and after 1.5 s to two others. Dialling an agent would have needed a port and a key that the front does not have.

## A look that changes nothing

The first form stopped each rank with `PTRACE_INTERRUPT`, and so [cut system calls short](bugs/look-at-the-stacks-cuts-system-calls-short.md).

| Option | Why not, or what it costs |
|---|---|
| Interrupt only a rank that runs, or sleeps in a call that restarts | It may enter a `write` between the look and the stop, or be running inside one |
| Restart the call for the rank | A write that is half done cannot be restarted |
| Samples by `perf_event_open` | Debian forbids them to ordinary users |
| **Read a sleeping rank from `/proc`, and let a running one stop itself** | Chosen |

For a sleeping thread the kernel gives only the stack pointer and the program counter. So the stack ends early at a frame that needs a register which no inner frame has saved: the frame pointer of unoptimised code, and on ARM probably the link register, which we have not run. It is read again if the thread has moved.

A running rank's watchdog sets a timer on the first thread's time in user mode. Its SIGURG therefore comes between two system calls, and is ignored unless the thread is traced. The watchdog renews it every 5 ms, since the kernel parks a periodic timer whose signal is ignored.
We thought that only a gap of 100 µs was left. A tester showed [two wider ones](bugs/stacks-still-cut-system-calls-short.md).
