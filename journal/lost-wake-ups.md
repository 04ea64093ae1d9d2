# Looking for lost wake-ups

## The problem

A rank's calling threads, its progress thread and its agent all sleep, and others must wake them. A mistake there would normally hang a job, and
any test would show it. But Sluice has regular timers for other reasons: a rank's watchdog looks at the inbox every 250 ms and rings every doorbell
every 2 s, and an agent wakes every 50 ms. With them a lost wake-up is only a delay, and our tests do not assert on speed. So the whole suite could
pass while a real job lost a quarter of a second in some of its steps.

## How the timers are stopped

| Option | Why not, or why |
|---|---|
| A hidden variable that the library reads | It would ship, and users would find it. |
| A second build of the library and the agent, without the timers | It doubles a part of the build, and tests something other than what ships. |
| Dropping the watchdog's own futex wake-ups | Its ring would still disarm the doorbell, so the next, proper ring would be lost, and a correct job would hang. |
| **A preloaded library in which the timed waits do not time out** | Chosen. The shipped binaries run unchanged, with `--silence-limit off`. |

The library is `tests/e2e/without_ticks.cpp`. It holds the watchdog's futex wait, and every `epoll_wait` of 25 ms or more. An agent's shorter timers belong to the
protocol and still fire. So do the timeouts of a rank that is waiting in a call, and those of a shortcut. Any of these can still hide a single lost wake-up, as can the next
packet, so the cases have many rounds, each of which ends only if its wake-up arrives. Each case runs with ranks that spin and with ranks that share cores.

The library is built without sanitizers. TSan called it from within its own `epoll_wait`, and reported a race on the library's own static variable.

## What it found

**The count of awaited packets could wrap around.** A rank that shares a core says how many packets it needs, and writers count that down and wake it at zero.
A rank that spins never set the count, so writers took it further and further below zero. After 2^31 it became positive, and ordinary messages no longer woke the
sleeping rank: every such wait would have lasted until the watchdog's next tick, for as long again. That sounds remote, but a writer that has been overtaken
subtracts 1,024. So two million overtakings at a sleeping collector were enough, which is 20 a second in a job of 30 hours. We found this by reading, while asking of each
shared word who writes it. The test sets the count to its wrapped value, and hung after 58 rounds. Now every sleeper sets the count.

**The rule for writers that overtake each other** ([sharing-the-intake](sharing-the-intake.md)) is sound. The argument is now beside `PacketRing::commit`. Chance
seldom produces the case that matters, so the test forces it: a writer's buffer faults between its reservation and its commit, and the signal handler waits until
another rank has overtaken it.

## Would the tests notice?

We took each of these out of the source in turn, and ran the cases that concern it once.

| Planted bug | The case that hung |
|---|---|
| an overtaken writer's repeat is never urgent | overtaken |
| an overtaken writer counts only its own packet | overtaken |
| a request-to-send that becomes urgent later is not counted as such | overtaken |
| a thread that leaves a call does not pass a demand on to the progress thread | receiver computes, sender computes |
| a calling thread does not look again after arming its doorbell | ping-pong, many writers |
| one thread's progress does not wake another | threads |
| a pending collective is not shown on the board | collective |
| writers that found an inbox full are not woken | flood |
| a rank is not woken at the resume | flood |
| the agent does not look again after saying that it sleeps | many writers, flood |
| a rank is not woken when its outbox has room | none at first; now "full outbox" |
| the progress thread does not look again after arming its doorbell | **none** |

We had assumed that the floods filled the outboxes. They did not show it, so a case now pauses the agent while its rank sends. The last bug needs a demand to
arrive within a few instructions, and no case hit that. Two further tests stay in the suite to show that the timers really are off: they drop wake-ups, see the job
hang for 3 s, and see it finish once the timers run again.

Not covered are the wake-ups of libfabric, and the one that passes through the watchdog when a program has closed the agent's descriptor.

## Two things that we left as they are

`WaitHistory` and `LooseBinding` both notice lost time slices, and we meant to keep one. But the first sees only slow yields, and answers by no longer yielding. Fed
from that, the second would stop seeing the losses that tell it to leave the core. Joining them changes behaviour, and would need measurements on a quiet machine.

A recovery works out its evidence afresh in every turn of a stop. Keeping it would save a few small allocations, but four sources would each have to say when they
change, and one that forgot would stall the job. The recomputation is the simpler design.
