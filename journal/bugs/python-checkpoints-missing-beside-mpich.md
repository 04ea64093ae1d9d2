# With `--library system`, Python could not import the checkpoint module

**Found by.** An independent tester of the checkpoints.

**How it showed.** The import failed. With `PYTHONPATH` set by hand, the module could load Sluice's MPI beside MPICH.

**Cause.** The launcher set the path only for its own library, and the module loaded ours as it was imported.

**Fix.** The path is set for both. On MPICH the module loads the library at its first call, after it has made the program's MPI global. That was run with Debian's MPICH, and not with conda-forge's.

**Test.** `test_it_commits_on_mpich_whichever_is_loaded_first` in `tests/launch/checkpoints/test_commits.py`.
