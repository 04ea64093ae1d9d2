# A machine that is lost before MPI_Init is noticed late

**How it showed.** All links are up, and the ranks are reading their input before `MPI_Init`, when a machine loses power. The
others wait until `--join-timeout`, which was 58 s with four machines and is over three minutes with 512.

**Cause.** The links forgive all silence while the job starts, and that ends only once every rank has called `MPI_Init`.

**Still open.** That patience should end for a link once it has been up, without harm to [a cold
network](../../docs/links.md#while-a-job-starts). No fix has been tried.

**Test.** `test_a_machine_loses_power_before_mpi_init` in `tests/fault/test_verdict.py`.
