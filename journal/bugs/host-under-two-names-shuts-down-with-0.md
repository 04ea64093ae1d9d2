# The shutdown of a job's only host gave exit code 0 if that host had two names

**Found by.** An independent tester of the launcher.

**How it showed.** `--hosts` named two addresses of one host. Every process there got SIGTERM, the ranks saved step 1 of 300, and the job exited with 0. With one name the code was 75.

**Cause.** SIGTERM on all of several hosts is the user's stop. The front counted machines, and each name is one.

**Fix.** Keepers with the same kernel and network count as one host for that rule, spares included.

They are still two machines, each with its own local ranks, since the ranks are dealt before any host is reached. The manual now says so.

**Test.** `test_the_shutdown_of_an_only_host_that_has_two_names_is_no_success` in `tests/launch/signals/test_who_asked.py`.

**Cost.** None.
