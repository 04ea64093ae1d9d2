# Jobs of a series could mix if their numbered folders lay below a folder with the host's name

**Found by.** A tester who tried to break the fix of [series-in-folders-mixes](series-in-folders-mixes.md).

**How it showed.** The machine `ash` ran `s/ash/shot4/run`, and `elm` ran `s/elm/shot5/run`. They formed one job, which exited with 0.
Machines named `n07` and `n12` were refused, as they should be.

**Cause.** The host names made the paths differ in letters too, so the folders were not compared at all.

**Fix.** Paths that differ only in numbers and in each machine's own host name are compared like arguments.
That rule has since gone: [commands must now agree word for word](series-mixes-shot-k-on-machine-k.md).

**Test.** `SameLaunch.NumberedFoldersAreToldApartBelowEachMachinesOwn`, in the unit tests.

**Cost.** A job that has its program in `/scratch/$HOSTNAME/$$` needs `--job-name` whatever its hosts are called, and is told so.

**What failed on the way.** The first attempt deleted the host name from each path. It would have missed `/flash/ash/shot4/run`.

**Review.** The reproduction and the test pass. Twelve more sets of folders were tried on two or three machines with host names of their own. A series was refused with the host's folder above or below the number,
with full and short host names, with names that hold digits, and when only the third machine differed. One shot below each host's folder formed a job, and so did each machine's own number.
Paths that also differ in other letters, as `a/ash/v4` and `b/elm/v5`, [still form one job](series-in-folders-mixes.md). Nothing new was found.
