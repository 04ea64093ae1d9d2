// program NAME: until NAME.go exists, every rank appends the line "$RUN" to NAME.log.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int c, char** v) {
  char log[99], go[99];
  sprintf(log, "%s.log", v[1]), sprintf(go, "%s.go", v[1]);
  MPI_Init(0, 0);
  for (int stop = 0; !stop; usleep(50000)) {
    FILE* f = fopen(log, "a");
    fprintf(f, "%s\n", getenv("RUN")), fclose(f);
    stop = !access(go, F_OK);
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
