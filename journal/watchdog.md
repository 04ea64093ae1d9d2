# A watchdog thread, and descriptors that the program may close

## The problems

**A program closed its descriptors after `MPI_Init`, and found our bytes in its next file.** A rank wakes
a sleeping agent by writing 8 bytes to an eventfd, and the program's file had got that number. In
`tests/launch/failures/test_unruly.py` the file grew by 320 bytes in 40 barriers. Looking for more of the kind found
that `MPI_Finalize` closed the program's descriptor, that the socket to an agent under Slurm had the same
fault, and that a descriptor replaced *before* `MPI_Init` was trusted.

**A page fault of 13 s in a message buffer was called "rank stopped".** One thread both copied messages
and gave the heartbeat. When the receiver read the sender's memory, it was the receiver that was blamed.

## Options for the descriptors

| Option | Why not |
|---|---|
| Wake the agent by a signal | A rank in its own PID namespace cannot name the agent. It does nothing for sockets. |
| Wake it by a futex | The agent waits in `epoll`. It would need a relay thread, and so a second wake-up for each message, or Linux 6.7's io_uring. |
| Let only a thread with a private descriptor table use them | This is airtight, but again costs a second wake-up for each message. |
| Compare the inode before each use | All eventfds share one inode. |
| **Mark the open file with `F_SETSIG`, and check with `F_GETSIG` before each use** | Chosen. It works for any kind of descriptor, and the mark is inherited. |

The first four were judged by reasoning, and not built. The check costs 197 ns, and is made only when the
agent is asleep; the wake-up that follows takes microseconds.

A check followed by a use is a race against the program's other threads. To lose it, a thread must close our
descriptor and get the same number for a file, both between our two system calls. So our descriptors move
to numbers from 992, which `open` reaches only when all lower ones are taken. That makes the race remote. It
does not close it, and Linux has no call that would.

## Surviving the loss

The check alone would let us end the job with a clear line. But such a program works under MPICH, so it
should work here. The heartbeat needed a thread of its own in any case, and that thread, the watchdog, takes a
private descriptor table (`close_range` with `CLOSE_RANGE_UNSHARE`). It keeps the agent's eventfd, the socket
to the agent, and standard error, and closes its copies of everything else. A rank that has lost its eventfd
wakes the agent through the watchdog. Only such a rank pays for the second wake-up.

Where the kernel refuses a private table, the job ends with a line that names the cause. Under another
launcher the agent may then see the socket close first, and say only that the rank "ended".

The background thread no longer has a timer, so an idle rank still wakes four times a second, not eight.
