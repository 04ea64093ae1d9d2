/* Ranks whose first readings of the clock in MPI_Init are held up, as on a busy host. They then
 * keep their agents busy for so many seconds. */
#include <mpi.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Thread_local int slow_readings;

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name) */
__attribute__((visibility("default"))) int clock_gettime(clockid_t clock, struct timespec* time) {
  if (slow_readings > 0) {
    --slow_readings;
    poll(NULL, 0, 300);
  }
  return (int)syscall(SYS_clock_gettime, clock, time);
}

int main(int argc, char** argv) {
  slow_readings = 14;
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const double end = MPI_Wtime() + atoi(argv[1]);
  for (int goes_on = 1; goes_on;) {
    goes_on = MPI_Wtime() < end;
    MPI_Allreduce(MPI_IN_PLACE, &goes_on, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
  MPI_Finalize();
  printf("finished %d\n", rank);
  return 0;
}
