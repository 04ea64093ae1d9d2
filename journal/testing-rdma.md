# Testing RDMA without hardware

We have no RDMA hardware, and the providers that need none imitate it over TCP. They do not lock memory, and no device checks their
keys. So a path that passes on them may still fail on its first day on InfiniBand. `make test-rdma` therefore runs libfabric's `verbs`
provider on Soft-RoCE, between two guests in QEMU.

## The guests

The tests run on the host, and send commands to the guests. The other choice was to run Python in a guest, but one test must act on
both machines. The guests mount the host's files read-only, so they run the very programs that were just built, and no disk image is
needed. They boot in about 11 s.

At first there was one cable. There are now two, because on a real cluster the RDMA device usually does not have the address that the
launcher uses, and that takes another branch in the choice of a device.

Emulation is slow. On a host that was overloaded with other work, a stream of 1 MiB messages made 10 to 13 MB/s. The guest had given up its
time-stamp counter for an emulated HPET, and it also emulated the processor's instructions for GMAC. With `tsc=reliable` and a processor
model that lacks those instructions, the stream made 20 to 23 MB/s. We changed both at once, and do not know which helped.

A guest on a busy host sometimes stands still for over a second, and a read is then rightly given up. So no test demands that nothing falls
back. Each demands that something was read, and the tests of faults also demand a fallback. The test of memory at first sent exactly 100,000
messages and demanded as many reads. It failed with flat memory, because 4,400 had fallen back, so it now goes on until it has its reads.

## Making the device fail

Dropping packets gives silence, but no error in the time that a test can wait. To get real errors, a preloaded library sits between
libfabric and the verbs library. It hands out a wrong key, so that the peer's device rejects the read. It registers a page of zeros under
the piece's address, so that the read succeeds with wrong bytes. It disconnects just after a read has been posted.

**The first version of that library did nothing, and one test passed all the same.** Its symbols were hidden, as all of ours are by default.
The test with wrong keys demanded a fallback and got one, by chance, from the busy host. Two other tests got none, which gave it away. The
library now prints each fault, and the tests look for that line.

The first test of a paused rank sent SIGSTOP from outside. The signal fell between two halo swaps, and nothing had to fall back.
Now the rank stops itself, or kills itself, just after it has registered a piece.

The verbs provider showed no fault in the path. The guests' plain processor did show one elsewhere. Intel's GMAC has no code for it, as for ARM,
so a large message that was sent from an exit handler found no way to make its tag, and aborted the rank. Such a thread now makes a
temporary OpenSSL context.

## A crash when an endpoint closes

The audit found one. With `tcp;ofi_rxm`, ranks died of SIGSEGV in `MPI_Finalize` in at least 6 of 25 jobs, all of them with lost or reset packets.
The core showed libfabric following a null pointer while it closed an endpoint. In version 1.17, the `tcp` provider keeps a read whose data has
begun to arrive in two places. When it closes a connection, it reports and frees the read once for each. The same would have happened in
the middle of a job, when a rank drops its abandoned reads.

| Option | |
|---|---|
| leave the endpoint open at the end of the job | It does not help in the middle of a job. |
| stop polling the endpoint, and open another | Each time would leak its memory and sockets. |
| never drop reads on this provider | A few dead connections would hold all the landing slots for good. |
| **make the connection fail first** | The provider cleans up correctly when a receive on its socket fails. |

libfabric has no call that ends one connection of such an endpoint. So the rank finds the sockets by their peer's address, shuts them down,
and polls until those reads have failed. A scenario that silences the path after 2.8 MB crashed in 3 runs of 3 before the change, and in none of
4 after it. A first attempt with shorter messages did not crash, probably because the silence began between two reads.

## A check for users

Falling back to TCP makes a broken fabric look like a slow one, so users need a command that tells the two apart. `sluice check` runs a job
of two ranks and then reads its report. We did not write a separate tool that calls libfabric, because that could pass where a real job
fails, for example on the limit for locked memory. The program that it runs is the ping-pong and the stream of our benchmarks.

At first the check of the TCP path passed if any byte had gone from rank to rank. So it passed behind a firewall that let only one of the machines dial.
It now fails if more than 16 MB went through the agents; a sound run on loopback sends 2.1 MB that way. We chose an amount and not a share, because the
streams run for a fixed time, so a slow fallback has a small share of the bytes however long it lasts.

It checks one path in each run. To compare with TCP in one command would take two jobs on one port, and the second machine could then
call the first job while that is still ending.
