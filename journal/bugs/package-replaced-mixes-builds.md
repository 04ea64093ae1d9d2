# One job ran on two builds

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The package was upgraded on a machine that waited in the join. Its ranks then ran on the new library, and the job died
of a false error about its arguments, or hung.

**Cause.** The check of the shared memory's layout was made of a constant and a few sizes, and most changes moved none of them.

**Fix.** The build has an id, a hash of the sources, and the library compares that with its launcher's.

**Test.** `test_a_library_of_another_build_is_refused` in `tests/launch/join/test_series.py`.

**Cost.** Builds that differ in any source, even in a comment, refuse each other.

**Review.** The reproduction passes. Under MPICH's mpiexec and Open MPI's mpirun, two ranks of one host got different libraries: this one and
`1c29f27`, or this one and a copy with another id, in both orders. All eight jobs failed within 2 s, with "different versions".

Another reviewer put the old constant back. The test then failed, since the job ran on the other library and exited with 0.
