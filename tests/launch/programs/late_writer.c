/* Works where its argument says, "before" MPI_Init, "instead" of it or "after" MPI_Finalize, there
 * only on rank 0. It does so until the file "go" exists or a signal has come, and exits with 0
 * either way. With a second argument it commits a checkpoint. */
#include <mpi.h>
#include <signal.h>
#include <sluice_checkpoint.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t is_told;
static void give_up(int number) { is_told = number; }

static void work(void) {
  dprintf(STDOUT_FILENO, "working\n");
  while (!is_told && access("go", F_OK) != 0) usleep(20000);
  puts(is_told ? "stopped" : "finished");
}

int main(int argc, char** argv) {
  signal(SIGTERM, give_up);
  signal(SIGUSR1, give_up);
  signal(SIGUSR2, give_up);
  if (strcmp(argv[1], "before") == 0) work();
  if (strcmp(argv[1], "instead") == 0) return work(), 0;
  MPI_Init(NULL, NULL);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* folder = NULL;
  if (argc > 2 && sluice_checkpoint_restore(&folder) != MPI_SUCCESS) return 4;
  if (folder) puts("resumed");
  if (argc > 2 && (sluice_checkpoint_begin(&folder) || sluice_checkpoint_commit())) return 5;
  MPI_Finalize();
  if (strcmp(argv[1], "after") == 0 && rank == 0) work();
  return 0;
}
