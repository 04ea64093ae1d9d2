# Below a wrapper that passed nothing on, each rank ran as a job of its own

**How it showed.** With `sudo`, or Python's `subprocess.run(env=...)`, between the launcher and the program, four ranks ran as four
jobs of one rank, printed wrong sums, and exited with 0. It was the same under `sluice run` and under other launchers.

**Cause.** `MPI_Init` looked for a launcher only in its own variables and descriptors.

**Fix.** Before it runs alone, `MPI_Init` looks at its ancestors (`rank/hidden_launcher.h`). It fails if one is a known launcher, or was
told of a job of several ranks. A tool that a running rank has started may still run alone. A wrapper that also hides its
ancestors, as a container with its own process ids does, cannot be told from a user's shell.

**Test.** `test_our_own_library_does_not_run_alone_when_the_descriptors_are_closed_too` in `tests/launch/options/test_other_mpi.py`, and
`test_ranks_do_not_run_alone_below_a_wrapper_that_passes_nothing_on` under each other launcher.

**Cost.** A script that removes the launcher's variables on purpose, to run separate one-rank jobs, must now use `sluice run -n 1`.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A one-rank job below a Python wrapper
with a new environment still runs, under `sluice run`, MPICH's `mpiexec` and `srun`. Two kinds of tool that ran before were refused: [one
after `MPI_Finalize`](tool-after-finalize-refused.md), and [one in the background](orphaned-tool-refused.md).
