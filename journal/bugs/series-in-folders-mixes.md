# Jobs of a series that differ only in the program's folder could mix

**Found by.** A tester who tried to break the fix of [next-job-refused-then-mixed](next-job-refused-then-mixed.md).

**How it showed.** Machine 0 ran `shot9/run`, and machine 1, which was a job ahead, `shot10/run`. They formed one job, which exited with 0.

**Cause.** A machine may keep the program in another folder, so folders were not compared.

**Fix.** Paths that differ only in their digits are compared like arguments. A machine may still have its own number in one.

**Still open** for folders with names, such as `north/run` and `south/run`. Those are the very words of a job whose machines have the program in
different places. Only `--job-name` tells the two apart.

**Test.** The two tests with "folders_of_a_series" in their names, in `tests/launch/test_series.py`. That of named folders is expected to fail.

**Cost.** A job that has its program in `/disk7` on one machine and in `/disk3` on another needs `--job-name`, and is told so.
So does one whose machines run different builds from `avx2/` and `avx512/`.

**What failed on the way.** Two ideas fell to reasoning. The programs' contents say nothing, since each folder of a series may hold the same
script. And refusing a path that also exists on machine 0 would refuse machines that run different builds from a shared disk.

**Review.** Jobs of two and three machines with host names of their own were started from 15 sets of folders. Folders with each machine's number or host name
formed a job, and `shot9` and `shot10` did not. Healthy launches from `avx2` and `avx512`, and from disks that are counted from 1, are now refused. `1c29f27` ran the former.
Those words cannot be told from a series. But a series [still mixed below folders with the hosts' names](series-below-host-folders-mixes.md).
