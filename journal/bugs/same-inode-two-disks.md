# Files on two machines' own disks passed for one

**Found by.** A tester who tried to break the fix of [open-on-nfs-gives-two-files](open-on-nfs-gives-two-files.md).

**How it showed.** Two nodes each had the output on a local file system, with the same inode number. Each file got half of the
data, and every call succeeded.

**Cause.** Only inode numbers were compared, and each local file system has its own series of those.

**Fix.** Ranks that have the file on ext4, XFS, Btrfs or tmpfs also compare its device and its time of birth, if the kernel
tells that. The kernel's boot id would be no better guide, since containers that share a disk may each have their own. A file
that came with a disk image which the machines were cloned from can still agree in all three, which took [another fix](clones-pass-for-one-file.md).

**Test.** `files.names.files_with_one_number_on_two_disks_differ`.

**Cost.** One `statx` at each open of a local file.

**Review.** The reproduction passes, and two mounted copies of one ext4 image were told apart. None of 2,000 opens failed, on
ext4 and on an overlay, while another process appended to the file under a lock. Two overlays of one image still passed for one.
And with `nfs:`, a healthy open failed on a FUSE file system that makes up its inode numbers.
