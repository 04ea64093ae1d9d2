# A job typed into salloc's shell was killed in its last checkpoint

**Found by.** An independent tester.

**How it showed.** When Slurm ended the allocation, the ranks had one second, whatever `--grace` said.

**Cause.** `salloc` sends SIGHUP to the terminal's foreground group, which we took for the user's hangup.

**Fix.** A SIGHUP whose sender is `salloc` counts as SIGTERM. The first fix missed that rank 0 is in that group too if it runs on this host and reads the terminal. Below `salloc`, such a rank now ignores SIGHUP.

**Test.** `launch.slurm_last_commit.Signals`: `sallocs_hangup_leaves_the_grace` and `and_spares_a_rank_that_reads_the_terminal`.
