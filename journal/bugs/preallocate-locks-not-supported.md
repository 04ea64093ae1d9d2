# Preallocation failed if locks were not supported

**Found by.** A tester who tried to break the fix of [preallocate-needs-locks](preallocate-needs-locks.md).

**How it showed.** With no `fallocate`, and locks that give `EOPNOTSUPP`, `MPI_File_preallocate` failed. A filter of system
calls stood in for the file system.

**Cause.** Only `ENOSYS` counted as having no locks.

**Fix.** Both do. `ENOLCK` still fails the call, since it may be a passing fault of a file system whose cached size is then out
of date.

**Test.** `files.saving.preallocation_needs_no_locks_that_are_not_supported`.

**Cost.** None.

**Review.** The reproduction passes. Nothing else was tried.
