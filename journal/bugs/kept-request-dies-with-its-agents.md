# A kept SIGUSR1 is dropped if no agent ends its attempt in order

**Found by.** An independent tester of the fix of [one-request-comes-again-at-every-restart](one-request-comes-again-at-every-restart.md). `bed7af62` has it too.

**How it shows.** The signal is kept for ranks that are still loading. Then the job's only machine is lost, or the front is stopped until all leases have ended. The next attempt never gets the signal.

**Cause.** Only the agents know that it is still kept, and they say so as they end.

**Still open.** No fix has been tried. Each agent could tell of a signal as it keeps it, and again once all its ranks have had it.

**Test.** Expected to fail: `test_it_is_kept_again_if_all_agents_are_killed` in `tests/launch/restarts/test_kept_signals.py`.
