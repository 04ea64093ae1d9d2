/* Checkpoints that outlive a lost machine. Link with -lsluice-checkpoint; see docs/checkpoints.md.
 *
 * All four calls are collective over MPI_COMM_WORLD, on one thread at a time. They return
 * MPI_SUCCESS, or on all ranks an error code whose cause MPI_Error_string gives. */
#ifndef SLUICE_CHECKPOINT_H
#define SLUICE_CHECKPOINT_H

#ifdef __cplusplus
extern "C" {
#endif

/* This rank's files of the newest whole checkpoint, or NULL if none was ever committed. They are
 * for reading only, and are there until the next commit. */
int sluice_checkpoint_restore(const char** folder);

/* 1 on every rank or 0 on every rank. It stays 1 until the next commit. After the commit that a
 * SIGTERM has asked for, it ends a program that has no handler of its own. */
int sluice_checkpoint_due(int* due);

/* An empty folder for this rank's files. Close them before the commit. A rank that cannot write
 * them removes the folder, and the commit then fails on all ranks. */
int sluice_checkpoint_begin(const char** folder);

/* Success means that the checkpoint outlives the loss of a machine. After a failure the one before
 * is still good. It fails while any message of the program's has been sent and not received, and
 * ends the job if such mistakes go on. */
int sluice_checkpoint_commit(void);

#ifdef __cplusplus
}
#endif

#endif
