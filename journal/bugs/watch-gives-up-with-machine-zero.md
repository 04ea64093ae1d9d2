# `sluice status --watch --join` exits with 1 when machine 0 is lost, though a spare saves the job

**Found by.** The developers, after a tester's lead.

**How it shows.** The watch says that the job can no longer be found and has not said how it ended. The job restarts and succeeds. If that host answers nothing, the watch goes on saying so.

**Cause.** A watch from elsewhere knows one address, and the job has moved.

**Still open.** No fix was tried. Each status would have to carry the ports of the machines that can take over. The watch never reports a success falsely, and one on any surviving machine asks that machine's own keeper.

**Test.** Expected to fail: `test_it_outlasts_machine_0_of_a_job_with_a_spare` in `tests/launch/output/test_watch.py`.
