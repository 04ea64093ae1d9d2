# A host printed the reason for a failed start several times

**How it showed.** When a rank stopped before `MPI_Init` under another launcher, and that launcher was slow to end the job, several
ranks of one host printed the line. `launch.slurm_start` failed by chance for it.

**Cause.** The speaker was whoever bound a socket's name, and that name was free again when the speaker exited 100 ms later. Other
errors of the start had no such choice at all, and took turns by a timer.

**Fix.** Every line about a failed start now needs the host's claim (`pmi/speaker.h`). A small process keeps the claim until the
launcher's process on that host has ended, or for 30 s. A claim that another user holds does not count. Different hosts still take
turns by the timer, since they have no way to reach each other yet.

**Test.** `test_a_host_prints_one_line_however_slow_the_launcher_is_to_end_the_job` in `tests/launch/under_mpiexec/test_hydra_start.py`.

**Cost.** One more process on a host, while a failed start is being ended.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Beyond that the change was only read.
