# After a job has failed, a survivor cannot save its data through the shared file pointer

**Found by.** A review of the manual, which had come to exempt these calls.

**How it showed.** `MPI_File_write_shared` gave the job-fatal error, although blocking independent calls in nonatomic mode are promised to work then.

**Cause.** These calls count as communication, since the pointer is common to all ranks. A rank that makes only those [must get its error](save-after-failure-refused-on-nfs.md).

**Fix.** They fail only until some call of the rank has given the job-fatal error. Three more things were needed:

- Survivors wait for each other's lock on the count, as they do on NFS, and give up once nobody has changed it for 5 s.
- Where the open makes the count's file, the first rank's close or `MPI_Finalize` removed it under the others. A failed job now leaves it.
- A collective move of the pointer is a number in each rank. If the job fails within the move's last agreement, some ranks have moved and some have not, and their saves could overlap.
  A rank that could not know kept failing, until [a later fix](ordered-write-still-blocks-the-save.md). One that merely waited for the lost rank to begin the call can save.

**Test.** `files.survivors.*`, and `tests/launch/failures/test_saving_through_shared_pointer.py`.

**Cost.** On NFS, FUSE and overlays, a failed job leaves an empty hidden file beside each file that it had open, as a killed one always did.
