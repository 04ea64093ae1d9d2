# A host that had finished let a rerun start beside another host's last process

**Found by.** An independent tester of the first fix of [sign-for-reruns-outlasts-a-finished-job](sign-for-reruns-outlasts-a-finished-job.md), which caused it.

**How it showed.** A rank left a child that saved a file, its host froze, and the front was killed. The rerun started after 12 s and exited with 0, and the woken child overwrote its result.

**Cause.** One keeper's "finished" was taken for the end of the whole job. But each machine waits by itself for what its ranks have left running.

**Fix.** A keeper speaks only for itself, and the sign stays until all have spoken or their leases are over.

**Test.** `test_a_host_that_has_finished_does_not_speak_for_one_that_is_frozen` in `tests/launch/restarts/test_reruns.py`.

**Cost.** None.
