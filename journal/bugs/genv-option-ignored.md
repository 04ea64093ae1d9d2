# Our mpiexec ignored an option that was given with -genv

**How it showed.** `mpiexec -genv SLUICE_POOL 1M` gave a pool of 64M without a word, and `-genv SLUICE_REPORT` gave no report. Both work
under MPICH's `mpiexec`.

**Cause.** The variable went to the ranks alone, and the launcher reads its options from its own environment.

**Fix.** `-genv`, `-x` and `-env` also set a `SLUICE_*` variable for the launcher. It is refused for one program among several, and so is
the secret, which must not be in a command line.

**Test.** `test_a_variable_for_the_ranks_also_sets_its_option` in `tests/launch/options/test_launch_lines.py`.

**Cost.** None.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Beyond that the change was only read.
