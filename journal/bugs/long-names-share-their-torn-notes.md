# On FUSE, two files with long names that begin alike shared their notes of torn writes

**Found by.** An independent tester of [the fix for copies on FUSE](copy-mends-its-torn-original-on-fuse.md).

**How it showed.** On bindfs and mergerfs, a sound file was refused if its name agreed with a torn one's in the first 200 bytes. Writing it then let half of the other's atomic write be read.

**Cause.** The folder of notes had only those 200 bytes of the name, and on such file systems notes go by name.

**Fix.** A longer name is cut further, and ends in a hash of all of it. Every hidden file gets its name in that one place.

**Test.** `files.torn.on_fuse_long_names_that_begin_alike_share_no_notes`.

**Cost.** None.
