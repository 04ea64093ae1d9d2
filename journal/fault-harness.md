# Checking the promises on real processes

## Every kind of call must be pending when the fault comes
Under load, nearly all ranks wait in the reduction or a halo receive, so a random fault rarely finds a
probe or a send at its limit. Eight ranks are therefore parked, each in one kind of call, for the whole
run. The checker lists the calls that failed, and a typical kill now shows eight or nine kinds.

## A hostile network without netem
The kernel at hand has no netem. Everything is done with nftables on a bridge instead: `numgen` picks
packets to drop, to `dup`, to overwrite, or to send through a slow HTB class, which reorders them. A veth
does not verify checksums, so overwritten bytes reach the application: a bare 3 MB TCP transfer arrived
with 502 wrong bytes. A cut is a set element with a timeout, so the kernel ends it on time however busy
the test is.

## What the harness found
- After an agent was killed, some of its ranks were never told: 4 of 26 kills at peak traffic, and none
  in the scenarios with one kill of a calm job. The rank that noticed woke itself first, and seems to
  have exited before it had woken its neighbours. Once each rank woke itself, 0 of 103.
- Two cuts of 9.5 s count as one if they are too close. With three cuts and four kinds of cut, gaps of
  0.05 and 0.15 s were fatal in 6 runs of 8; gaps of 0.3, 0.6 and 1 s in none of 12.

## What "flat" means in the soak
The first soak compared each process's resident memory at step 2,000 and step 12,000, allowing 128 KiB.
It failed: an agent had grown by 236 KiB. Sampling every 10 s showed two things that are not leaks.
Ranks swing by 260 KiB with the client's own halo buffers. Agents rise in a few jumps and level off
(one: 1,976 KiB at step 1,400, 2,276 at 6,700, 2,304 at 12,000), which fits their store of spare link
buffers, bounded at 4 MiB, meeting ever rarer bursts. Making malloc return memory eagerly did not remove the jumps.

So the soak now takes each process's least memory in each of twelve windows, and fails if three
quarters of the windows rise by over 12 bytes a recovery, or if the total passes that bound. It would
miss a leak that is both occasional and under 4 MiB in all.
