# Ranks read two versions of a file that was replaced during the open

**Found by.** A tester who tried to break the fix of [open-on-nfs-gives-two-files](open-on-nfs-gives-two-files.md).

**How it showed.** Another program published a file by renaming, 100 times a second. In 126 of 2,000 opens for reading the
ranks got different versions, with success.

**Cause.** Any other file that a rank only reads was taken for its machine's copy, except on NFS.

**Fix.** If a rank has another file, the first rank looks at its own name again. If that no longer leads to its file, the open
[starts again](replaced-input-fails-the-open.md).

**Test.** `files.names.a_replaced_file_is_not_taken_for_a_copy`.

**Cost.** One `stat` and one allreduce, only where ranks read copies.

**Review.** The reproduction passes, but 120 of its 2,000 opens were refused, which few programs would repeat. On an overlay, 97
still gave the ranks different versions.
