# A case that was never decided kept the job from ending

**Found by.** The simulator, in seed 1702547. It came with the fix of [short-faults-add-up](short-faults-add-up.md).

**How it showed.** With UDP blocked, two machines had overlapping cuts of 9.5 s. The programs finished, and then all ranks waited in `MPI_Finalize` for ever.

**Cause.** A link outside the tree had a long silence to judge, and needed one more answer for that. No stage of the job passes meanwhile. Its peer had no more use for the link, and hung up on each new connection
before the link could ask. A welcome counted as an answer only while the link had a connection. With the real 300 ms before a link rests, that takes a slow path.

**Fix.** A welcome is an answer whenever a case is open.

**Test.** That seed, in `fault.verdict.Simulated`.

**Cost.** None.

**Review.** The seed passes. On the real system, 60 jobs of three to five machines finished during or just before overlapping cuts of 9.4 s, 37 of them without UDP. All ended well. None had a slow path,
so they show that the fix does no harm there, and not that it cures the hang.
