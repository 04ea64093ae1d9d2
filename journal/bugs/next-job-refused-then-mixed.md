# A series of jobs on one port mixed its launches

**How it showed.** Machine 2 paused for 0.3 s as a job ended. Machine 1 had left, and each of its next launches was told that the job
had "already begun". A later one then joined machine 0's second job, which ran on two sets of arguments and exited with 0.

**Cause.** A refusal was final although the job that gave it was over. And nothing in an application told one launch from another.

**Fix.** A latecomer is refused for good only after a status poll, begun after its call, has found the job running with all of its
machines. Otherwise it is told to call again, until its `--join-timeout`. That also covers a machine that was killed, of which machine 0
does not know yet, and a join that has just failed. Secondly, machines must run the same commands (`launch/join/same_launch.h`), or have
the same `--job-name`. Launches that [differ only in variables, directories or input](series-of-equal-commands-mixes.md) can be told apart by that name alone.

**Test.** `Series` in `tests/launch/join/test_series.py`, and `SameLaunch` among the unit tests.

**Cost.** The join's messages have changed. Commands that differ on purpose
now need `--job-name`. Under `--library system` there is no poll, so a latecomer learns of its mistake only
at its timeout.

**What failed on the way.** At first a machine could have its own folder, number or host name in its command, as those of our audit do. That [let some series
mix](series-mixes-shot-k-on-machine-k.md).

**Review.** The reproduction passes. Commands with 100,000 arguments, and with bytes that are not UTF-8, were compared rightly. The program's
folder was not compared, so a series of `shot4/run.sh` and `shot5/run.sh` [could still mix](series-in-folders-mixes.md).
