# Below `env -i`, a program built against MPICH ran as separate jobs

**Found by.** A tester of the operator's tools.

**How it showed.** `sluice run -n 4 env -i ./prog` printed a sum of 1 four times, and exited with 0.

**Cause.** The wrapper drops `LD_LIBRARY_PATH` and the variables of the trap for other libraries. So the system's MPICH is
loaded and finds no launcher, and [our own check](clean-wrapper-runs-ranks-alone.md) never runs.

**Fix.** Until the job has started, the launcher looks below its ranks for a process with another MPI library and no
launcher's variables (`launch/node/hidden_mpi_watch.h`). If that is a rank's own process, the job fails at once. Otherwise it
fails when the rank ends without having joined the job, since until then the process may be a tool.

MPICH or Open MPI may also be linked in statically. So another thread searches the program of each process without a launcher's variables for a name
that they always have (`launch/node/static_mpich.h`).

The looks are 5 ms apart for as long as the job has not started. A program that does nothing but start and end MPICH took over 100 ms on a busy host.

**Still open.** Looks are rarer where they would take over a twentieth of a processor: about 1 ms further apart for each rank on the host, and up to 4 s with many `--local-nodes`. They miss a program that ends between two of them.
A process that has ended shows neither its libraries nor its variables, and MPICH does nothing in a job of one rank that we could
intercept. To see every process we would have to trace the ranks, which would lock debuggers out. To refuse each job whose command names an MPI program that
then never joins would also refuse `ldd ./migrate`. The kernel's performance events would list each library that is loaded, but not the variables, so they would refuse that too, and Debian denies them to users.

Debian has no static Open MPI, so the test of that uses a program with the bytes of its shared library.

**Test.** `test_the_systems_mpich_does_not_run_alone_when_a_wrapper_clears_the_environment` and the six after it in
`tests/launch/options/test_other_mpi.py`. `test_nor_does_one_that_ends_between_two_looks` is expected to fail.

**Cost.** A program that is only linked against MPI and never calls it is refused behind such a wrapper too. The looks take
up to a twentieth of a processor until the job has started, and so throughout a job without MPI: 8 ranks of `sleep 10` took 0.56 s of processor time instead of 0.14 s. Each program that runs behind such a wrapper until then is read once.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A program that is
linked to MPICH and never calls it ran with `--library system` and an intact environment. Below `env -i` it was refused, as
the cost above says. The search for a static MPICH came after that review.

**Review of the second fix.** The short static program of the first test was refused in 12 runs of 12. Python and `gdb` ran below `env -i`. The reviewer sees no way to the case that stays open other than those named.

**Review of the steady looks.** Thousands of short processes below the ranks, with and without `env -i`, among them `ldd` and `mpichversion`, raised no false alarm. A program that began after 3 s was refused. `sleep 8` took 0.27 s of
processor time on 2 ranks and 0.66 s on 64, against 0.02 s and 0.18 s at `1c29f27`. Once a job had started, the launcher took under 5 ms in 3 s, with either library. That cost was left, since it ends with the start and prevents a wrong answer.

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
