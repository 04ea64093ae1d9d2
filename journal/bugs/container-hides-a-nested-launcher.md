# A container hides `mpiexec -pmi-port` below another launcher

**Found by.** A tester who tried to break the fix of [nested-launcher-joins-outer-job](nested-launcher-joins-outer-job.md).

**How it showed.** In `sluice run -n 2 mpiexec.mpich -pmi-port -n 1 unshare --pid --fork --mount-proc ./shot`, the two programs got one world of size 2, and the
exit code was 0. So they did at `1c29f27`.

**Cause.** That mpiexec passes on the outer launcher's variables and descriptors. It was known only by its name among the program's ancestors, which a PID namespace hides.

**Fix.** In part. `sluice run` gives its ranks one address for `PMI_PORT` and for PMIx. If the two differ, a nearer launcher has set `PMI_PORT`, and `MPI_Init` fails.

**Still open.** Below other launchers nothing shows whether `PMI_PORT` is the nearer launcher's or the outer one's. To refuse every program that has it and sees no
launcher would also refuse sound jobs, in which the order is the other way round.

**Test.** `test_nor_do_they_join_sluice_run_from_a_container` in `tests/launch/test_nested.py`. `test_nor_another_launcher` is expected to fail.

**Cost.** Below `sluice run`, a wrapper that sets `PMI_PORT` itself is taken for a launcher, and its program is refused.

**Review.** The reproduction is refused below `sluice run`, and still shows below `mpiexec`. Of 26 commands that nest launchers, PID namespaces and changed variables, only
one healthy one ran at `1c29f27` and fails now: `sluice run env PMI_PORT=localhost:1234 ./program`. An empty or removed `PMI_PORT`, one from outside, and `-genv` did no harm.
