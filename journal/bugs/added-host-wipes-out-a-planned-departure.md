# A shutdown used up a restart if its host was replaced at once

**Found by.** An independent tester of restarts.

**How it showed.** A host was added to the host file, and then another shut down. The restart was counted, and the report named the new host as lost. Under `--join`, so it went if an evicted command was run again within the grace.

**Cause.** The successor's call wiped out what the controller knew of the leaver, before the attempt's end was judged.

**Fix.** The controller notes the loss as the successor calls, and remembers that it follows a leaver.

**Test.** `a_shutdown_uses_up_no_restart_if_a_host_was_added_before` in `tests/launch/restarts/test_comings_and_goings.py`.
