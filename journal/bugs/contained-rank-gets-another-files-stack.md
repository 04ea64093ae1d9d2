# The stack of a rank in a container can name the host's functions

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** For a rank with mounts of its own, as under Apptainer or Enroot, `sluice status --stacks` reads the host's files of the same names, and
prints their functions as the rank's stack, with no warning (3 of 3 runs). Here the host has another build of the program under that name.
The control has the same program on both sides.

**Promise.** The manual (the status tells the truth).

**Cause.** Callbacks (src/launch/status/stacks/unwinder.cpp) uses dwfl_linux_proc_find_elf, which opens the paths of /proc/PID/maps as they are.

**A fix to try.** A find_elf of our own that opens them below /proc/PID/root, and keep Unwinder::places_ by device and inode.

**Test.** Expected to fail: `tests/reproductions/contained-rank-gets-another-files-stack`, in `make test-open-bugs`.
