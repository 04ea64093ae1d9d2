# An open failed if there was room for only one of its two probes

**Found by.** A tester who tried to break the fix of [probe-numbers-agree-by-chance](probe-numbers-agree-by-chance.md), by reading.

**How it showed.** Only in the tests' faulty file system. The disk passed for each machine's own and shared no locks, and the second probe could not be
made. The open of a file that all ranks shared then failed. On a real tmpfs with one free inode it did not, since shared locks leave no doubt.

**Cause.** The other ranks took either missing probe for proof of another disk, but knew only that the first had been made.

**Fix.** On a machine's own disk the first probe decides alone, as it did before there were two.

**Test.** `files.names.a_second_probe_that_cannot_be_made_proves_nothing`.

**Cost.** None.

**Review.** The test passes. On real mounts, two disks with the same inode number and two overlays are still refused, and one file on FUSE is still
accepted. The failure of the second probe alone was not brought about on a real file system.
