/* Appends "ATTEMPT RANK STEP" to the file `record` after each global sum, and "ATTEMPT RANK done"
 * at the end. A sum with a term from another attempt or step is recorded as "wrong". */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const char* const number = getenv("SLUICE_ATTEMPT");
  FILE* record = fopen("record", "a");
  if (!number || !record) return MPI_Abort(MPI_COMM_WORLD, 3);
  setvbuf(record, NULL, _IOLBF, 0);
  const int attempt = atoi(number);
  for (int step = 0; step < 60; ++step) {
    const int own = 1000 * attempt + step;
    int sum = 0;
    MPI_Allreduce(&own, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (sum != own * size) fprintf(record, "%d %d wrong\n", attempt, rank);
    fprintf(record, "%d %d %d\n", attempt, rank, step);
    usleep(100000);
  }
  fprintf(record, "%d %d done\n", attempt, rank);
  MPI_Finalize();
  return 0;
}
