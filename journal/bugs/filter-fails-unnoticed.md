# A filter can fail while the job exits with 0

**Found by.** A tester who tried to break the fix of [killed-filter-exits-0](killed-filter-exits-0.md).

**How it showed.** `exec ./prog > >(gzip > /dev/full)` exited with 0, and so did a job whose filter was sent SIGKILL while
the launcher waited for it. So did `exec ./prog 7> >(gzip > out.gz)`, with an empty file, after SIGTERM to every process. The
first and the last were also tried at `1c29f27`, with the same result.

**Cause.** The launcher heeded a filter's end only if the job had had a signal too. While the ranks ran, it knew only the
filters of their standard output and error.

**Fix.** The launcher looks for the filters of any descriptor, and judges each that it collects by how it ended (`launch/node/filter_watch.h`). A signal or a code above 1 is a
failure, except for SIGPIPE, and for signals with which a wrapper may stop it and that the job has not had. Code 1 is one for `gzip`, `tee` and the like. Since Linux 6.15 it is also one for a script or a
pipeline in which such a program has itself exited with 1, which a pidfd tells.

A shell also collects background filters, as after `exec > >(gzip)` or `gzip < named-pipe &`. If such a filter reads what the MPI program writes, a pidfd tells its end. The wrapper may have asked for that
too, so only what is certainly a loss counts: a crash, SIGKILL while the program runs, or any error of `gzip` and the like. A rank has one MPI program, so its wrapper cannot make that output again.

**Still open** in three cases. Nothing that can be seen from outside tells the first two from a sound job.

- Any other filter exits with 1, or with any code to the wrapper that collects it. An encoder that writes to a full disk and `grep error` both do, and only the first has lost anything. Counting code 1 only if the filter has written
  something, which `/proc` tells, would still fail `grep -c`.
- The wrapper collects a filter in a pipeline, or of a step without MPI. `./prog | filter || true` shows that it may have judged that already, and it can repeat such a step. Before Linux 6.15 the end of no collected filter can be known.
- The filter begins and ends between two looks, or reads a descriptor other than standard output or error and is still being set up when `MPI_Init` returns. To see every process we would have to trace the ranks, which would lock debuggers out.

**Test.** `test_a_filter_that_is_killed_alone_is_no_success`, `test_a_signal_that_kills_the_filter_of_another_descriptor_is_no_success`, `test_a_filter_that_fails_is_no_success`,
`test_nor_is_a_script_that_fails_with_code_1`, `test_a_background_filter_that_its_shell_collects_cannot_fail_unnoticed` with the two after it, and `test_filters_and_helpers_may_end_in_other_ways` in `tests/launch/output/test_filters.py`. There, `test_an_unknown_program_that_fails_with_code_1_is_no_success` is expected to fail, and the two that begin with `test_even` may.

**Cost.** The looks take up to a hundredth of a processor. Between `MPI_Init` and `MPI_Finalize` there are none unless a rank has a filter. A program that feeds a helper through a
descriptor that is not closed on exec, and kills it with SIGKILL without waiting for it, now gets exit code 1. So does a wrapper that knowingly passes over the failure of a background `gzip` or `tee` of its program's output. The pidfds take at most a sixteenth of the limit on open files.

**Review.** Of the fix without the pidfds. 33 wrappers with `tee`, `grep`, `head`, `diff`, `cmp`, named pipes, coprocesses and monitors were run beside `1c29f27`. Exit code 1 is new only where a filter did
fail, as `xargs` does with 123, or where the wrapper killed its own logger with SIGKILL or SIGQUIT. On three cores, a job of 12 s on 512 local nodes took 30 s of processor time instead of 26 s, and 37 s
instead of 30 s with a filter for each rank. On 1,000 nodes those figures were 67 s and 60 s, and 72 s and 74 s. Each is one run on a busy host, and none was slow to end. A pipeline's code 1 could be judged after all, and the reviewer
added that. A pidfd would also tell of a background filter that its shell collects, but nothing tells whether the shell has dealt with that itself.

A second review, of the pidfds, ran ten pipelines that should succeed, also with the kernel's answer refused as before Linux 6.15. Eight exited with 0 both ways. The other two exited with 1 on a new kernel only, as
documented: in each a `cat` had failed, for a missing file or for a closed pipe with SIGPIPE ignored, and a `grep` then found nothing.

A third review, of the background filters, ran 14 wrappers with named pipes, coprocesses, `head`, `dd`, `timeout` and traps. `gzip` and `xz` on a full disk were caught. No sound wrapper that collected its own filter failed.
Three that killed a filter or let it time out, and left it for the launcher to collect, got exit code 1 by the older rule.

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
