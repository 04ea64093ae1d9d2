# A program can replace a descriptor of ours between our check and our use

**Found by.** The developers, by reasoning.

**How it showed.** It was [known from reasoning](../watchdog.md). The test forces it: its program stands in for the call that follows the
check, and first puts a descriptor of its own under that number. Eight bytes then appeared in the program's file.

**Cause.** The library checks a mark on a descriptor before each use, and no call of Linux does both at once. Our numbers begin near 1,000.
So the program must close ours and then reach that number, while a thread of the same process is between two system calls.

**Fix.** For files, and for sends by TCP and UDP. The library no longer reads or writes a kept descriptor by a call that a file accepts. The agent's bell is a
timerfd (`os/agent_bell.h`), and a watcher thread is ended by `epoll_ctl`. Each of those sends carries a note that only a socket with
`SO_TXTIME` accepts, so the kernel itself checks whose socket it is (`os/send_guard.h`).

**Still open.** If the number goes to a socket of the program's, we can take its input, or send it a request that was meant for the agent: no such
note exists for a receive, or for a local socket. A timerfd or an epoll set can be changed, and any descriptor can be closed as we give up ours.

No check can mend what remains. `close` goes by the number alone, and takes no note, so a descriptor in the program's table cannot be given up safely.
Nor can it be left open, since connections come and go. So no descriptor of the direct paths, libfabric's included, could be in that table. Every call on one would have to pass through a thread with a private
table. That is a new design of all three paths, in which a spinning rank can no longer look at its socket. It is not possible where the kernel refuses such a table.

**Test.** Expected to fail: `test_a_socket_that_replaces_ours_just_after_its_check_is_left_alone` in `tests/launch/failures/test_unruly.py`.

**Cost.** None that we could measure: a datagram takes 4.3 to 4.6 µs from rank to rank with the note and without.
On a kernel without `CONFIG_CHECKPOINT_RESTORE`, waking the agent takes a timer's interrupt.

**What failed on the way.** We moved our numbers from near 1,000 to near 16,000. That only narrows the race, and only where `ulimit -n` is so high. And it brought a worse bug. A program that closes the
first 1,024 numbers then takes libfabric's descriptors and leaves ours, by which we notice that. The provider went on, and harmed the program's files, in
`descriptors_closed_in_the_middle_of_a_message` on both providers. So it was undone.

We then built the private thread for the receives of datagrams and large messages alone. It took a copy of the descriptor with `pidfd_getfd`, checked the copy's mark, and received on the copy.
Between two nodes of one host, with a core each, 8 bytes then took 8.2 to 8.6 µs and not 4.4 to 5.1, and 1 MiB took 394 to 495 µs and not 322 to 358. And the test of a receive still failed, since
the line to the agent was not covered: the sockets that arrive on it would land in the private table. Every job would pay that, and the bug would stay open. So it was not kept.

Other ideas fell to reasoning. A second check after the use cannot tell a replacement before it from a harmless one
after it, and the harmless one is the likelier, since a thread is often preempted as it wakes another. Numbers above the soft limit on
open files do not exist where that is also the hard limit, and programs with a thousand files usually raise it so far. To reach them we would
also have to raise the limit for a moment, which could undo a change by another thread of the program. The registered files of io_uring would cover
receives, but many containers and sites turn io_uring off, and a socket has a number until it is registered. That was not built either.

**Review.** Of the bell: its test passes, and so does the test that drops its wake-ups. Beyond that it was only read. The reviewer then wrote the guard on sends.

Another reviewer turned the guard off, and each case of its test failed. It also holds if the replacement is a local socket. Jobs with checked data finished
when `SO_TXTIME` was refused, and when it was accepted and ignored, as a sandbox might; the ranks' own sends then fail, and the messages go through the agents. Queueing disciplines that
heed the time, such as `fq`, were not available to try.

A third reviewer only read the argument under "Still open". It holds for every check, since `close` and a receive go by the number alone. It does not show that no fix is possible: the private table would be one.
It also leaves out that the library could stand in for `close`, `dup2` and their like, and refuse its own numbers. That would miss bare system calls, and every program that loads the library with `dlopen`. So the bug is rightly listed as open.

**Closed by a rule.** POSIX does not let a program reuse descriptors that a library still owns, and `closefrom(3)` after `MPI_Init` kills or hangs MPICH 4 and 5 and
Open MPI 4 and 5. Meanwhile every job paid for the check: its `fcntl` was 43% of the main job's system calls. So the check before each use has gone, and with it the guard on sends and the three tests of the race.
What stays is free. The numbers are high, a path is given up at its first `EBADF` or `ENOTSOCK`, and a watcher that loses its epoll set wakes the rank, so an idle path is given up within a second too.
The mark is still checked before a `close`, on the lines to the agent, and before libfabric is entered, since the provider's own descriptors have low numbers.
`test_a_message_costs_no_check_of_a_descriptor` counts the calls.

**The check is back.** That rule only narrowed the promise. Without the check no race was needed: the library used any socket that the program had put under the number of a connection.
`KeptDescriptor::get` now checks the mark every time, at the cost of one `fcntl` for each use, and the test that forbade that has gone.
`mpi.hard_cases.Faults.a_socket_that_the_program_puts_under_a_number_of_ours_is_left_alone` shows it.

**What is still open** is the race itself, for the reasons and after the attempts above. `test_a_socket_that_replaces_ours_just_after_its_check_is_left_alone`, in `tests/launch/failures/test_unruly.py`, forces it and is expected to fail.

**The watchdog's standard error** was a fault of the same family. Its private table held a copy, so `pclose` of a pipe that had been standard error during `MPI_Init` never returned.
It now keeps that descriptor only if it is the pipe of `sluice run`. Otherwise it borrows the program's for the one line that it may have to print.
