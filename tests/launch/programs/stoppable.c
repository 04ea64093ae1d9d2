/* Takes steps until the file "stop" exists, and then prints "finished". Its argument says what it
 * does at SIGTERM: "saves" a checkpoint with all ranks and exits with 0, "quits" at once with 1,
 * "dies", or tells all ranks, and then "aborts" with 3 on the rank in the next argument. A later
 * attempt finishes after one step. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t is_told;
static void save_soon(int number) { is_told = number; }
static void quit(int number) { _exit(number == SIGTERM); }

int main(int argc, char** argv) {
  const int aborts = strcmp(argv[1], "aborts") == 0;
  if (strcmp(argv[1], "saves") == 0 || aborts) signal(SIGTERM, save_soon);
  if (strcmp(argv[1], "quits") == 0) signal(SIGTERM, quit);
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* const attempt = getenv("SLUICE_ATTEMPT");
  const int is_first = !attempt || atoi(attempt) == 0;
  if (is_first) dprintf(STDOUT_FILENO, "ready %d %d %d\n", rank, getpid(), getppid());
  enum { kIsDone, kMustSave, kFlags };
  int flags[kFlags] = {0};
  while (!flags[kIsDone] && !flags[kMustSave]) {
    usleep(50000);
    flags[kIsDone] = !is_first || access("stop", F_OK) == 0;
    flags[kMustSave] = is_told;
    MPI_Allreduce(MPI_IN_PLACE, flags, kFlags, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  if (aborts && flags[kMustSave] && rank == atoi(argv[2])) MPI_Abort(MPI_COMM_WORLD, 3);
  puts(flags[kIsDone] ? "finished" : "saved");
  return MPI_Finalize();
}
