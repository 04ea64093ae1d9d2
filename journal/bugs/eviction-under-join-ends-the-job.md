# An evicted machine of a `--join` ended a half-done job with 0

**Found by.** A review of the wrong answers.

**How it showed.** Kubernetes and `docker stop` send SIGTERM to a container's first process alone. All ranks then wrote their checkpoint, every machine exited with 0 in mid-run, and no spare was used.

**Cause.** SIGTERM to any one `sluice run` counted as [the user's stop](../who-asked-for-the-end.md).

**Fix.** Without a front, the signal speaks only for the machine that got it, whichever of its processes did. It is the user's stop if every working machine had it. So a peer no longer forbids restarts
after SIGTERM, and it and a plain machine no longer wait to see whether the sweeper gets the signal too. Ctrl-C, SIGHUP and a second SIGTERM still end the job from any one machine.

**Elsewhere.** `--library system` pools the same record. Under another launcher, SIGTERM to some agents already gave 75. A front has no other machine to ask: SIGTERM to it stays the user's.

**Test.** `test_an_eviction_is_no_success_on_any_machine` and `test_an_eviction_is_outlived` in `tests/launch/signals/test_who_asked.py`.

**Cost.** A script that stopped a job through one machine must signal all of them, within 2 s or before the ranks have ended.
With `--restarts`, if SIGTERM to all machines ends a rank before `MPI_Finalize`, its machine cannot know yet that the others have it too. The code is then 143 in place of the handler's own,
a watch exits with 1, and the report names one machine as lost. That was already so when all processes of all hosts had the signal. Pooling the record after a failure too would mend it.
