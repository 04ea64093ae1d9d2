# A container hides `mpiexec -pmi-port` below another launcher

**Found by.** A tester who tried to break the fix of [nested-launcher-joins-outer-job](nested-launcher-joins-outer-job.md).

**How it showed.** In `sluice run -n 2 mpiexec.mpich -pmi-port -n 1 unshare --pid --fork --mount-proc ./shot`, the two programs got one world of size 2, and the
exit code was 0. So they did at `1c29f27`.

**Cause.** That mpiexec passes on the outer launcher's variables and descriptors. It was known only by its name among the program's ancestors, which a PID namespace hides.

**Fix.** `sluice run` gives its ranks one address for `PMI_PORT` and for PMIx. If the two differ, a nearer launcher has set `PMI_PORT`, and `MPI_Init` fails.

Below other launchers the descriptors tell the order (`rank/nearest_launcher.cpp`). MPICH's `mpiexec` leaves its tasks the socket at which it listens. Slurm and the launchers that serve PMIx pass on no
descriptors, so that socket shows an `mpiexec` below them. One that serves `PMI_FD` opens that after its listening socket, so a listening socket with a higher number is a nearer `mpiexec`'s.
This is asked only if `PMI_PORT` is set and no launcher can be seen.

**Still open** if the program inherits no such socket: where the inner `mpiexec` starts it on another host, or the container closes all descriptors below a PMIx launcher. The program then has the same variables and descriptors,
and sees the same processes, as in a sound job in which the launchers stand the other way round. No rule can refuse the one and run the other.

**Test.** `test_nor_do_they_join_sluice_run_from_a_container` and the four after it in `tests/launch/under_mpiexec/test_nested.py`, of which the last is expected to fail, and two in `tests/launch/under_slurm/test_slurm_nested.py`.

**Cost.** Below `sluice run`, a wrapper that sets `PMI_PORT` itself is taken for a launcher, and its program is refused.

**Review.** Of the first part. The reproduction is refused below `sluice run`, and still shows below `mpiexec`. Of 26 commands that nest launchers, PID namespaces and changed variables, only
one healthy one ran at `1c29f27` and fails now: `sluice run env PMI_PORT=localhost:1234 ./program`. An empty or removed `PMI_PORT`, one from outside, and `-genv` did no harm.

**Review of the second part.** It was read, and the reproduction and `tests/launch/under_mpiexec/test_nested.py` were run. No new nesting was tried.

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
