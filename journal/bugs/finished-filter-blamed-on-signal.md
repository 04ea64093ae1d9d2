# A filter that left by itself is blamed on a signal

**Found by.** A tester who tried to break the fix of
[scheduler-signal-loses-checkpoint](scheduler-signal-loses-checkpoint.md).

**How it showed.** `./prog | head -n 1`, whose program prints one line, got SIGUSR1 long after `head` had ended. The job
exited with 138 and said that the signal had killed a filter. At `1c29f27` it exited with 0.

**Cause.** The library saw only that its output had no reader, and that the job had had a signal. It did not know which
came first.

**Fix.** The launcher looks at the ranks' streams four times a second if they have filters, and remembers the pipes that lost their reader with no signal near. The library now
tells it which pipes have no reader as the program exits, and those are forgiven. So is a pipe whose readers had all exited with 0 when the launcher heard of the signal, which a pidfd tells since Linux 6.15. What a program prints to a dead filter after a signal still counts as lost.

**Still open** for a filter that leaves within a second after a signal. It is blamed on it, since a scheduler
signals one process after another. Before Linux 6.15, so is one that left within about a second before it. So is one that reads a named pipe or a socket, at which the launcher does not look.

**Test.** Expected to fail: `test_a_filter_that_has_left_by_itself_is_not_blamed_on_a_later_signal` in `tests/launch/output/test_harmless_helpers.py`.

**Cost.** A third page of shared memory stays mapped after `MPI_Finalize`.

**What failed on the way.** The first fix went by time alone, and the original case, with the signal just after the end of `head`, still failed in 12 runs of 12.

**Review.** Of the first fix. The test passed only because it had been given a pause of 3 s. The reviewer added the pidfd.

A second review, of the pidfd, also ran with the kernel's answer refused as before Linux 6.15. Both ways, a `head` that had left was forgiven, and a `gzip` that the signal killed gave 138, even in a script
that then exited with 0. A `gzip` behind a `cat` that ignored the signal went unseen, since [the wrapper collected it](filter-fails-unnoticed.md).

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and its tests.

**Open again.** Under that rule the first case fails as it did: `./prog | head -n 1` exits with 138 after a later SIGUSR1, though no output is lost. Nothing has been tried since.
`test_a_filter_that_has_left_by_itself_is_not_blamed_on_a_later_signal`, now in `tests/launch/output/test_harmless_helpers.py`, is expected to fail.
