# Ranks in IPC namespaces of their own could not reach the desk

**Found by.** An independent tester of the checkpoints.

**How it showed.** A loss before the first commit ended the job, and a finished job blocked its rerun.

**Cause.** The desk was System V memory.

**Fix.** It is a descriptor, as the job's other shared memory is. The library maps it before `main`.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `ranks_in_containers_reach_the_desk`.
