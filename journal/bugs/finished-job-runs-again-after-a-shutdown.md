# A finished job ran again if an idle host shut down

**Found by.** An independent tester of restarts.

**How it showed.** While one host waited for a copy that its rank had left running, another shut down. The program ran a second time, or the job gave 75.

**Cause.** The front counted a keeper's SIGTERM even after that machine's good end.

**Fix.** In [the record of who asked](../who-asked-for-the-end.md), a signal counts against a machine only if it came while its ranks ran, or [just after their end](shutdown-just-after-the-end-reruns-the-job.md). That allowance is for a shutdown that reaches the ranks first.

**Test.** `test_a_finished_job_does_not_run_again_when_an_idle_host_shuts_down` in `tests/launch/signals/test_who_asked.py`.

**Cost.** None.
