/* Rank 1 takes a lock and never leaves it. All others wait for it until the test ends that rank. */
#include <unistd.h>

#include "../check.h"

int main(void) {
  MPI_Win window;
  int* word;
  start_test(MPI_THREAD_SINGLE);
  MPI_Win_allocate(sizeof *word, sizeof *word, MPI_INFO_NULL, WORLD, &word, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Barrier(WORLD);
  if (rank == 1) {
    puts("the lock is held");
    for (;;) pause();
  }
  CHECK(text_has(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window), "job-fatal"));
  CHECK(text_has(MPI_Get(word, 1, MPI_INT, rank, 0, 1, MPI_INT, window), "job-fatal"));
  CHECK(text_has(MPI_Win_free(&window), "job-fatal"));
  puts("the lock failed");
  _exit(1);
}
