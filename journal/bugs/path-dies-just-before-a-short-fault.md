# A path that dies just before a short fault ends the job

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Four machines have round trips of 10 ms. The path between two of them dies, and 0.3 to 0.8 s later one of the two loses all TCP for 9.4 s, as when a
firewall is reloaded. The job should go round, and be delayed. It fails with "was silent for 12.3 s" (9 of 9 jobs).
It goes on if the path dies 2 s before the short fault or during it, and after either fault alone. So this is a narrow race, and a
relative of the known "short faults add up".

**Promise.** With . A dead path is a delay of 1 to 3 s, and so is one fault of up to 9.5 s.

**Cause.** The link has no detour yet, and no ping passes its path. When TCP returns, the links to the relays need about 2 s to
move again, and only then does a scout pass. Health::look_back (src/protocol/agent/link/health/health.cpp) takes all of that for one
silence. The other links have had pongs all the time, so none reports an outage that would explain it.

**A fix to try.** Do not judge a link's silence in hindsight if it ends by a first detour, and the peer has answered others meanwhile.

**Test.** Expected to fail: `tests/reproductions/path-dies-just-before-a-short-fault`, in `make test-open-bugs`.
