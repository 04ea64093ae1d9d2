# Jobs of a series that differ only in the program's folder could mix

**Found by.** A tester who tried to break the fix of [next-job-refused-then-mixed](next-job-refused-then-mixed.md).

**How it showed.** Machine 0 ran `shot9/run`, and machine 1, which was a job ahead, `shot10/run`. They formed one job, which exited with 0.

**Cause.** A machine may keep the program in another folder, so folders were not compared.

**Fix.** The program's path is compared like any other word. Machines that keep it in different places say so with `--job-name`.

**Test.** The two tests with "folders_of_a_series" in their names, in `tests/launch/join/test_series.py`.

**Cost.** A job that has its program in different folders, or different builds in `avx2/` and `avx512/`, needs `--job-name`, and is told so.

**What failed on the way.** The first fix compared only paths that differed in nothing but digits, so `north/run` and `south/run` still mixed.
The review below is of that fix. The programs' contents say nothing, since each folder of a series may hold the same script.

**Review.** Jobs of two and three machines with host names of their own were started from 15 sets of folders. Folders with each machine's number or host name
formed a job, and `shot9` and `shot10` did not. Healthy launches from `avx2` and `avx512`, and from disks that are counted from 1, are now refused. `1c29f27` ran the former.
Those words cannot be told from a series. But a series [still mixed below folders with the hosts' names](series-below-host-folders-mixes.md).

**Review of the second fix.** The tests pass, and so does the reproduction with the hosts' folders.
