// A mistake about the root, and a second one that might hide it. Arguments: CALL ROOTS SECOND.
// With the ROOTS "two", ranks 0 and 1 name rank 0, and ranks 2 and 3 rank 2. With "none", each rank
// names the next. All errors are ignored.
#include "../check.h"

static int is(const char* word, const char* expected) { return strcmp(word, expected) == 0; }

static void call_rooted(const char* call, int root) {
  int own = rank, all[4] = {0};
  const int counts[] = {1, 1, 1, 1}, places[] = {0, 1, 2, 3};
  MPI_Request request = MPI_REQUEST_NULL;
  if (is(call, "bcast")) MPI_Bcast(&own, 1, MPI_INT, root, WORLD);
  if (is(call, "ibcast")) MPI_Ibcast(&own, 1, MPI_INT, root, WORLD, &request);
  if (is(call, "bcast_init")) {
    MPI_Bcast_init(&own, 1, MPI_INT, root, WORLD, MPI_INFO_NULL, &request);
    MPI_Start(&request);
  }
  if (is(call, "scatter")) MPI_Scatter(all, 1, MPI_INT, &own, 1, MPI_INT, root, WORLD);
  if (is(call, "scatterv"))
    MPI_Scatterv(all, counts, places, MPI_INT, &own, 1, MPI_INT, root, WORLD);
  if (is(call, "gather")) MPI_Gather(&own, 1, MPI_INT, all, 1, MPI_INT, root, WORLD);
  if (is(call, "gatherv")) MPI_Gatherv(&own, 1, MPI_INT, all, counts, places, MPI_INT, root, WORLD);
  if (is(call, "reduce")) MPI_Reduce(&own, all, 1, MPI_INT, MPI_SUM, root, WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void make_second_mistake(const char* kind) {
  int in[2] = {0}, out[2];
  MPI_Request unused;
  if (is(kind, "stray_call") && rank == 0) MPI_Bcast(in, 1, MPI_INT, 0, WORLD);
  if (is(kind, "refusal_of_all")) MPI_Bcast(in, 1, MPI_INT, size, WORLD);
  if (is(kind, "refusal_of_one"))
    MPI_Allreduce_init(in, out, rank == 3 ? -1 : 1, MPI_INT, MPI_SUM, WORLD, MPI_INFO_NULL,
                       &unused);
  if (is(kind, "truncation")) MPI_Bcast(in, rank == 3 ? 1 : 2, MPI_INT, 0, WORLD);
  if (is(kind, "empty_root")) MPI_Bcast(in, rank != 0, MPI_INT, 0, WORLD);
}

int main(int argc, char** argv) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(argc == 4 && size == 4);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  call_rooted(argv[1], is(argv[2], "two") ? rank / 2 * 2 : is(argv[2], "none") ? right : 2);
  make_second_mistake(argv[3]);
  MPI_Finalize();
  return 0;
}
