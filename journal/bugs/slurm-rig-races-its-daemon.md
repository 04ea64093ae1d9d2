# Tests that failed beside other load

**Found by.** Two runs of `make test` in fresh clones, side by side and beside other checks, at a load average of about 170.

**How it showed.** In one, `launch.slurm_arrival` failed after its 19 tests had passed, with a missing file. In the other, three tests of `fault.fence` under ASan waited in vain for a burst to be collected.

**Cause.** An ending `slurmstepd` removed its socket while the rig was removing that folder.

The tests of the fence run 192 processes, and allow 7.5 s, since a longer freeze would be fatal. With eight such jobs on four cores, six missed even 9.4 s. With the silence limit raised, all eight
went on without the frozen machine, in 8 to 28 s, during nearly all of which each process was waiting for a core. One job alone took 0.2 to 0.5 s. So they were starved, and not stuck.

**Fix.** The removal of a scratch folder passes over files that have gone. The tests of the fence are unchanged, and under a sanitizer they need a host that is not overloaded several times.

**Test.** None of its own. With a removal forced between the listing and the `unlink`, the old cleanup failed and the new one passed.

**Cost.** None.
