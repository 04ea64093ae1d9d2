# After a reboot of machine 0, a machine that had missed its job joined the next

**Found by.** A tester who tried to break the fix of [long-cut-joins-the-next-job](long-cut-joins-the-next-job.md). Its author had counted it among the cases that [no rule can prevent](series-of-equal-commands-mixes.md).

**How it showed.** Machine 1 was cut off as the join ended, and the job failed without it. Machine 0 then ran an equal command under another boot id, as after a reboot or in a fresh virtual machine. Machine 1's first shot
formed a job with the others' second, which exited with 0.

**Cause.** Every launch after a reboot passed for a second try. But the other guests knew that the job had begun, and nobody asked them.

**Fix.** A guest notes in the kernel's keyring whose roster it has taken, and removes the note if the job ends well. Its next launch repeats that name in its application. Once all are seated, machine 0 refuses those who come from a launch that is so named.

**Test.** `test_a_machine_that_has_missed_its_job_stays_out_of_the_next_after_a_reboot` in `tests/launch/join/test_series.py`.

**Cost.** An application has one more field. A job that fails early leaves one key on each host, which expires at twice `--join-timeout`.

**What failed on the way.** It does not help where no other guest has such a note, as in a job of two machines. That is left among the [series that can mix](series-of-equal-commands-mixes.md).

**Review.** The reproduction passes. As a user who is not root, eight series at once ran 320 sound jobs and 240 failing ones, and no launch was refused. But [a seccomp filter could kill every launch](keyring-calls-kill-the-launch.md).
A user had one such note on a host, so [a parallel job there could erase it](parallel-job-erases-a-guests-note.md). A note cannot refuse a machine whose job had not begun.
