# Asking for the name of a null handle ends the job

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Since MPI 4.1, MPI_Comm_get_name, MPI_Type_get_name and MPI_Win_get_name take the null handle, and give its name. On
Sluice each is an error, which by default ends the job, in every run and through all three interfaces. MPICH's own
tests comm/commname and rma/winname fail so under the standard ABI, whose header says MPI 5.0.

**Promise.** The manual (all of MPI 4.1 but the refused parts) and .

**Cause.** The three calls look the object up like any other call.

**A fix to try.** Answer "MPI_COMM_NULL", "MPI_DATATYPE_NULL" and "MPI_WIN_NULL" before the lookup.

**Test.** Expected to fail: `tests/reproductions/name-of-a-null-handle-ends-the-job`, in `make test-open-bugs`.
