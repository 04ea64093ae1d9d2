// wr HOLD_SECONDS: rank 1 holds the exclusive lock of rank 0 for so long. Rank 2 asks for it just
// after, and before any reader. The other ranks then read there in epochs of MPI_Win_lock_all that
// last 10 ms. Rank 2 counts the epochs that passed it.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  int rank, size;
  long cells[2] = {0, 0}, one = 1, seen = 0;  // the readers' epochs, and whether to stop
  MPI_Win win;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_create(cells, sizeof cells, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  double began = MPI_Wtime(), hold = atof(words[1]);
  if (rank == 1) {
    usleep(hold * 1e6);
    MPI_Win_unlock(0, win);
  } else if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    double late = MPI_Wtime() - began - hold;
    MPI_Get(&seen, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Put(&one, 1, MPI_LONG, 0, 1, 1, MPI_LONG, win);
    MPI_Win_unlock(0, win);
    seen /= size - 3;
    printf(
        "%s: the writer got the lock %.2f s after the holder left, and after %ld epochs of each "
        "reader\n",
        seen > 36 ? "WRONG" : "RIGHT", late, seen);
  } else if (rank > 2) {
    for (usleep(20000); !seen;) {
      MPI_Win_lock_all(0, win);
      MPI_Accumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, win);
      MPI_Get(&seen, 1, MPI_LONG, 0, 1, 1, MPI_LONG, win);
      MPI_Win_flush(0, win);
      usleep(10000 - 370 * rank);
      MPI_Win_unlock_all(win);
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_free(&win);
  MPI_Finalize();
}
