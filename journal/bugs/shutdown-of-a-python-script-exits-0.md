# A shutdown that reaches a Python script first passes for success

**Found by.** An independent tester of the fixes to the launcher.

**How it showed.** Under `mpiexec`, a script without MPI saved at SIGTERM and called `sys.exit(0)`. The rest of its host got the signal 0.5 s later, and the half-done job exited with 0. With no gap the code was 75.

**Cause.** [The wait for such a shutdown](shutdown-that-reaches-ranks-first-exits-0.md) goes by the handlers of the ended process, and Python drops its own as it exits. Only Sluice's library notes one earlier.

**Fix.** A machine skips that wait only with evidence: each of its ranks is an MPI program, whose library has seen no handler. The same mistake hid a Python wrapper that obeys SIGTERM after its MPI program has ended.
Looking at the ranks while they run was turned down, since it would miss a handler that is set between two looks.

**Test.** In `tests/launch/signals/test_late_shutdown_gaps.py`: `test_a_python_script_that_obeys_a_shutdown_is_no_success`, and the one after it.

**Cost.** Over ssh, in an allocation or with `--join`, a job ends 2 s later if its ranks use no MPI, have wrappers, or run on the system's MPICH.
