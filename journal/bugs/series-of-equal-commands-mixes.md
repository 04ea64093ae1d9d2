# Jobs of a series can mix if their commands are equal

**Found by.** The author of the fix of [next-job-refused-then-mixed](next-job-refused-then-mixed.md), from which it is left over.

**How it showed.** Machine 0 ran with `SHOT=7` in its environment, and machine 1, as if it were a job ahead, with `SHOT=8`. They formed one job, which
exited with 0. Working directories and input are not compared either.

**Cause.** Nothing that `sluice run` is told says which job is meant.

**Still open.** A series stays in step as long as every machine takes part in every join. A launch that has applied to a job and then missed its end [no longer enters the next](long-cut-joins-the-next-job.md).
What remains are the launches that end, or never happen, while the others' join goes on or has yet to begin. Each such history has a twin that is healthy, and in which all of our processes see the same things at the same times.

| A series that mixes | Its healthy twin |
|---|---|
| `fetch-input && sluice run` fails in its first half on one machine, which goes on to the next shot | That machine is slow to fetch its input, and then runs the same shot |
| One machine's `sluice run` is killed in the join, times out or cannot find the program, and its script goes on. That may be machine 0 | That machine is restarted for the same shot, which [is promised to work](../../docs/launching.md#several-machines) |
| A machine is late or cut off until the others' join has timed out, and so meets their next | The others try the same shot again, and now it is there |

The twins differ only in what the program will do. If the shot comes from a file or a queue that the program reads, there is nothing else to see, so any rule treats both alike, whatever it remembers on disk or asks of other machines.
It either mixes the one or refuses the other. The first twin is an ordinary start, and so no rule that lets unnamed jobs run closes the hole.

If the shot is in a variable or the working directory, there is a difference to see, but not what it means. Let the program take `SHOT` for the number of its graphics card, or the directory for its scratch space, and the same
launches are a healthy job. Only that difference could be refused, and with it every job whose machines have settings or folders of their own. Comparing a variable only if it has changed since a failed launch would refuse fewer, but among them the launch
that is repeated with a mended `PATH`. It would also miss the first row, where no launch has failed.

One more history mixes. Machine 0 reboots after its job has begun without a guest that was cut off, and goes on to the next shot while that guest still calls. [The other guests tell of that](reboot-lets-a-guest-into-the-next-job.md), but there may be none
that got the roster and has a keyring. It then looks like a machine 0 that lost power just before the job began, and tries again. Only a file on its disk could tell the two apart. That would have to be synced before every job and be left behind by one
that fails, although `sluice run` promises to leave nothing, and a host without a disk would still mix. It was not built.

So the user has to say which job is meant, with `--job-name`. Demanding that of every job would close the hole only for those who then vary the name, and would refuse the usual command line.

**Test.** `test_launches_that_differ_only_in_a_variable_form_no_job` in `tests/launch/join/test_series.py` is expected to fail. The test after it is its healthy twin.

**Review.** Of an earlier and shorter form of the argument, which was only read. It holds for variables and input. Working directories could be compared, but that would refuse each job whose machines have scratch folders of their own.

A second reviewer went through the longer form, and agrees with the three twins of the table. A launch that cannot find its program could join all the same and fail the job for everyone, but that refuses its twin, and leaves the rest of its row. The
reboot was a fourth row, and had no true twin, since the other guests and machine 0 itself see that the job has begun. It was shown to mix, and the reviewer has narrowed it and written the paragraph above, which nobody else has checked.

**Closed.** See [naming-a-job](../naming-a-job.md).
