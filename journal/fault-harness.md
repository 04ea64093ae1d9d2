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
It failed: an agent had grown by 236 KiB. Sampling every 10 s showed two other causes.
Ranks swing by 260 KiB with the client's own halo buffers. Agents rise in a few jumps and seem to level off
(one: 1,976 KiB at step 1,400, 2,276 at 6,700, 2,304 at 12,000), which fits their store of spare link
buffers, bounded at 4 MiB, meeting ever rarer bursts. Making malloc return memory eagerly did not remove the jumps.

The second try took each process's least memory in twelve windows, and failed if three quarters of them
rose by over 12 KiB. It caught a leak planted for the purpose (16 bytes at each recovery: 32 KiB a
window), but it failed the true build too, where one agent crept by 229 KB. So the guess that the store
levels off early was wrong.

The third separates the two. malloc maps every block of a page or more by itself, so the heap holds only
small objects and is held to the first limit, 128 KiB. The rest is held to the store's bound. Over
11,862 recoveries the heap of the worst process grew by 16 KB, and its whole memory by 475 KB; with the
planted leak the heap grew by 319 KB and the test failed. That the 475 KB is spare buffers is inferred,
not counted. The soak would miss a rare leak of large blocks that stays under 4 MiB.
