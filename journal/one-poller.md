# One waiting thread polls for all

## The problem
[Each message woke every waiting thread](bugs/each-message-wakes-every-thread.md).

## Options
| Option | |
|---|---|
| Each request rings its waiter's doorbell | It costs nothing for each further thread. But there are some 25 kinds of wait, and probes, windows, flushes and bulletins have no request to listen to. Not built. |
| **One thread polls, and asks the others' conditions** | Chosen: one rule for every kind of wait. A look still takes time for each parked thread, but that is a call of a function, and no switch of threads. |

- **The newcomer becomes the poller.** What a waiter watches (notes, postcards, deadlines) is worked out when it goes idle, so the old poller would have to be woken in any case.
- **A woken thread asks its condition again,** since a cancel may have undone it. So a condition must not use up its news. We read them all, and one did: a collective file call's `Server::look` tells of a freed batch only once. It is latched now. No test forces that case.
- **Background threads take no part.** One of them as the poller would never run a user's operation that a parked thread waits for.
- **A signal handler can hold the poller,** where other threads used to carry on. The watchdog therefore hands the role on every 2 s.
- **Our first hand-over [counted on any thread that had been woken](bugs/held-thread-stalls-the-other-waiters.md),** to save a wake-up. That was wrong.

## Result
µs of the rank's processor time for a message and its answer, in one run each on 12 shared cores:

| Waiting threads | 1 | 2 | 4 | 16 | 64 | 256 | 1,000 |
|---|---|---|---|---|---|---|---|
| 960cbcf4 | 1 | 27 | 79 | 488 | 1,586 | 23,111 | 40,287 |
| one poller | 1 | 20 | 39 | 354 | 139 | 256 | 284 |

Up to 16 parked threads yield for a while before they sleep, which is the processor time at 16.
