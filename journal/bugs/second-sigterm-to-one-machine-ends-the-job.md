# A second SIGTERM to one machine of a `--join` ended the whole job

**Found by.** An independent tester of restarts.

**How it showed.** A machine was evicted, and got SIGTERM again 2 s later, as from a hook and then the kubelet. All machines exited with 143, with a spare and all restarts unused.

**Cause.** A peer forbade restarts at every signal but a first SIGTERM.

**Fix.** The second kills this machine's ranks, and blames the machine. If all have had SIGTERM, the controller still takes that for the user's stop.

**Test.** `a_second_sigterm_kills_only_that_machine` in `tests/launch/restarts/test_comings_and_goings.py`.
