# A program can replace a descriptor of ours between our check and our use

**How it showed.** It was [known from reasoning](../watchdog.md). The test forces it: its program stands in for the call that follows the
check, and first puts a descriptor of its own under that number. Eight bytes then appeared in the program's file.

**Cause.** The library checks a mark on a descriptor before each use, and no call of Linux does both at once. Our numbers begin near 1,000.
So the program must close ours and then reach that number, while a thread of the same process is between two system calls.

**Fix.** For files only. The library no longer reads or writes a kept descriptor by a call that a file accepts. The agent's bell is a
timerfd (`os/agent_bell.h`), and a watcher thread is ended by `epoll_ctl`.

**Still open.** If the number goes to a socket of the program's, we can send to it or take its input. A timerfd or an epoll set can be
changed, and any descriptor can be closed as we give up ours. Only a thread with a private table of descriptors is safe from that. Every
datagram and every piece of a large message would then have to pass through that thread, which is a new design of both paths, and is
not possible where the kernel refuses such a table. It was not built.

**Test.** The two tests named `..._just_after_its_check_is_left_alone` in `tests/launch/test_unruly.py`. That of a socket is expected to fail.

**Cost.** None that we could measure. On a kernel without `CONFIG_CHECKPOINT_RESTORE`, waking the agent takes a timer's interrupt.

**What failed on the way.** Two ideas fell to reasoning. A second check after the use cannot tell a replacement before it from a harmless one
after it, and the harmless one is the likelier, since a thread is often preempted as it wakes another. Numbers above the soft limit on
open files do not exist where that is also the hard limit, and programs with a thousand files usually raise it so far.
