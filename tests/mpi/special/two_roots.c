// Of four ranks, the first two name one root and the others another. Arguments: CALL COUNT ROOT
// ROOT. A rank that gets an error ends the job. In a call `across`, the roots are two further
// ranks.
#include "../check.h"

int main(int argc, char** argv) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(argc == 5);
  const char* const call = argv[1];
  const int count = atoi(argv[2]);
  int root = atoi(argv[rank < 2 ? 3 : 4]);
  MPI_Comm comm = WORLD;
  if (strstr(call, "across")) {
    MPI_Comm side;
    MPI_Comm_split(WORLD, rank < 4, 0, &side);
    MPI_Intercomm_create(side, 0, WORLD, rank < 4 ? 4 : 0, 0, &comm);
    const int is_named = rank - 4 == atoi(argv[3]) || rank - 4 == atoi(argv[4]);
    if (rank >= 4) root = is_named ? MPI_ROOT : MPI_PROC_NULL;
  }
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  int *in = numbered(4 * count, rank), *out = numbered(count, 0);
  const int counts[] = {count, count, count, count}, places[] = {0, 0, 0, 0};
  MPI_Request request = MPI_REQUEST_NULL;
  int error = MPI_SUCCESS;
  if (strstr(call, "ibcast")) {
    MPI_Ibcast(in, count, MPI_INT, root, comm, &request);
  } else if (strstr(call, "bcast_init")) {
    MPI_Bcast_init(in, count, MPI_INT, root, comm, MPI_INFO_NULL, &request);
    MPI_Start(&request);
  } else if (strstr(call, "bcast")) {
    error = MPI_Bcast(in, count, MPI_INT, root, comm);
  } else if (strstr(call, "scatterv")) {
    error = MPI_Scatterv(in, counts, places, MPI_INT, out, count, MPI_INT, root, comm);
  } else {
    error = MPI_Scatter(in, count, MPI_INT, out, count, MPI_INT, root, comm);
  }
  if (error || MPI_Wait(&request, MPI_STATUS_IGNORE)) {
    puts("was told by the call");
    fflush(stdout);
    MPI_Abort(WORLD, 1);
  }
  if (MPI_Barrier(WORLD) != MPI_SUCCESS) {
    puts("the barrier failed");
    fflush(stdout);
  }
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  free(in);
  free(out);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  puts(MPI_Finalize() == MPI_SUCCESS ? "no error" : "was told");
  return 0;
}
