# Fine points of the MPI layer

These are choices that the standard leaves open and that few programs meet. [The manual](../docs/mpi.md#where-the-standard-leaves-a-choice) has the others.

- An error with no valid communicator goes to the world's handler.
- `MPI_Startall` that finds no memory has started the requests before the one that it refuses.
- In a failed job, a call also fails on a request that was already done, and on `MPI_PROC_NULL`.
- A wait for one of MPICH's polled generalized requests sleeps for up to 1 ms between polls, and never calls the wait callback.
- A null status pointer is taken as `MPI_STATUS_IGNORE`.
- Large-count (`_c`) functions and their `int` forms can be mixed, even in one collective. An `int` result that would overflow is `MPI_UNDEFINED`.
- `MPI_Reduce_scatter` in place leaves its result at the start of the buffer, and nowhere else.
- If both groups give `MPI_Intercomm_merge` the same `high`, the one whose rank 0 is lower in the world comes first.
- `MPIX_C_FLOAT16` is rounded to half precision after every step of a reduction.
- An exception that a C++ program's error handler throws passes through the call.
- A file takes rank 0's hints. An open fails with `MPI_ERR_NOT_SAME` if the ranks' names lead to different files, and a collective call that
  fails on one rank fails on all. `MPI_File_sync` and `MPI_File_close` wait for the disk.

## Bounds and freed receives

- The bounds of a resized member are those of its struct, as the standard says, where MPICH 4.0.2 may give [a larger extent](bugs/resized-member-extent.md).
  A member with no data [adds nothing to the bounds](bugs/empty-member-extent.md). Resize the struct, and the libraries agree.
- A receive whose request was freed has its message when `MPI_Finalize` or `MPI_Comm_disconnect` returns.
