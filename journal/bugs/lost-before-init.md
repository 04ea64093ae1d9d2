# A machine that is lost before MPI_Init is noticed late

**How it showed.** All links are up, and the ranks are reading their input before `MPI_Init`, when a machine loses power. The
others wait until `--join-timeout`, which was 58 s with four machines and is over three minutes with 512.

**Cause.** The links forgive all silence while the job starts, and that ends only once every rank has called `MPI_Init`.

**Fix.** The first stage now waits only for the links, and the second for the ranks. So the patience ends once every link
of the job is up. The time until then needed [a fix of its own](lost-before-links-are-up.md).

**Test.** `test_a_machine_loses_power_before_mpi_init` in `tests/fault/test_verdict.py`.

**Cost.** A cut of over 10.9 s before `MPI_Init` now ends the job, as it does later. It used to be forgiven until `--join-timeout`.

**What failed on the way.** A unit test of the cold start demanded the old patience, and was replaced ([LI1](../changed-tests.md)).

**Review.** The reproduction passes. With `--join-timeout 5` and ranks that waited over 25 s before `MPI_Init`, jobs survived a cut of 9.5 s, a pause of
machine 0 for 9.5 s, and a cut of 22 s under `--silence-limit 30`. The fix had left a second unit test without its race, which is now back ([SE3](../changed-tests.md)).
