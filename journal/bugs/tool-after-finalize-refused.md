# A tool that a rank started after `MPI_Finalize` was refused

**Found by.** A tester who tried to break the fix of [clean-wrapper-runs-ranks-alone](clean-wrapper-runs-ranks-alone.md).

**How it showed.** A rank ran a serial MPI program with a new environment as its last act. That failed with "has cleared the environment".

**Cause.** A rank was known by the shared memory among its mappings, and `MPI_Finalize` unmaps that.

**Fix.** `MPI_Init` leaves a mapping of its own as a mark, which stays (`os/ancestors.h`).

**Test.** `test_so_does_one_that_it_starts_after_finalize` in `tests/launch/options/test_other_mpi.py`.

**Cost.** One page of address space in each rank.

**Review.** The reproduction and the test pass. The rest was only read: a rank that becomes the tool by `exec` loses the mark, and is still refused.
