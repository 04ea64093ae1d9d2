# A spare with another build ends the job once it is seated

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A job runs over ssh on two hosts, with two spares and three restarts. Sluice's package is replaced by another build on
the first spare, which is idle and so is the first to be upgraded. A later drain is accepted, that spare gets the seat,
and the job ends with 1, with a sound spare and all three restarts left. A loss in place of the drain does the same.
If the package is replaced on every host, as on a shared file system, any drain or loss ends the job so. The exit code
is not 75, so nothing requeues it. Seen in 4 of 4 runs. Control: no package is replaced.
The other build is 1a9e84fc, which is built once, in some minutes; or name its build folder in EARLIER_BUILD.

**Promise.** restarts.md, rules 1 to 3: a drain or a loss is restarted while spares and restarts are left, and only the
program's own failure ends the job. A host that has another build when the job starts is replaced by a spare, and so is
a spare that lacks the program. The manual does not say that a package must stay as it is while a job runs.

**Cause.** A keeper's build is checked once, in become_remote_keeper (launch/machine/keeper.cpp). Each attempt's agent is a
fork of that old process, but its ranks load the library that is on the disk now. Segment::Segment (shm/segment.cpp)
refuses that, and the rank exits with 1, which passes for the program's own exit code. NodeSupervisor::fail_to_start
blames the job in the same way if a spare lacks only a script's interpreter.

**A fix to try.** Have the keeper note the library's inode as it starts, and send kUnfit from offer_machine or on a pulse once
that has changed, so that spares_left and a drain's answer are true; and blame the machine for this refusal. Keeping the
old library open, and having ranks load it through /proc, would let the job outlive an upgrade everywhere.

**Test.** Expected to fail: `tests/reproductions/upgraded-spare-ends-the-job`, in `make test-open-bugs`.
