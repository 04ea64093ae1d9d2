# A job that ran beside a series let it mix after a reboot

**Found by.** A review of all changes since 1c29f27. The reviewer of [reboot-lets-a-guest-into-the-next-job](reboot-lets-a-guest-into-the-next-job.md) had suspected it.

**How it showed.** As in that bug, machine 1 was cut off as the join ended, the job failed without it, and machine 0 came back under another boot id. Meanwhile the user had run an unrelated job on machine 2's host, at another port.
Machine 1's first shot then formed a job with the others' second, and exited with 0.

**Cause.** A user had one note of a begun job on each host. The unrelated job replaced it, and removed it as it ended.

**Fix.** The note's name has the address and the port that `--join` gives (`last_job_note` in `launch/join/join.h`).

**Test.** `test_so_it_does_if_another_job_has_run_beside_the_series` in `tests/launch/join/test_series.py`.

**Cost.** Jobs that fail early leave a key for each address, and not one in all, [within the same limit](notes-use-up-the-key-quota.md). A guest whose next launch spells that address differently no longer finds its note.

**What failed on the way.** Nothing.

**Review.** The test passes. As a user who is not root, a failed job left one note under its own address, whether that was IPv4, IPv6 or a name, and the next sound job at that address removed it.
