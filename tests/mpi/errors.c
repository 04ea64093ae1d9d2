/* Bad arguments give the proper class, through the proper handler, and nothing is lost. */
#include "check.h"

static int value;

static void bad_arguments_are_refused(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Datatype uncommitted, predefined = MPI_INT;
  MPI_Comm comm = WORLD;
  MPI_Group group, result;
  CHECK_CLASS(MPI_ERR_RANK, MPI_Send(&value, 1, MPI_INT, size, 0, WORLD));
  CHECK_CLASS(MPI_ERR_RANK, MPI_Isend(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, &request));
  CHECK_CLASS(MPI_ERR_RANK, MPI_Probe(-7, 0, WORLD, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_TAG, MPI_Send(&value, 1, MPI_INT, 0, MPI_ANY_TAG, WORLD));
  CHECK_CLASS(MPI_ERR_TAG, MPI_Irecv(&value, 1, MPI_INT, 0, -9, WORLD, &request));
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Recv(&value, -1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Send(NULL, 1, MPI_INT, 0, 0, WORLD));
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Bsend(&value, 1, MPI_INT, 0, 0, WORLD));
  CHECK_CLASS(MPI_ERR_TYPE, MPI_Send(&value, 1, MPI_DATATYPE_NULL, 0, 0, WORLD));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_NULL));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Comm_rank(MPI_INT, &value));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Comm_free(&comm));
  CHECK_CLASS(MPI_ERR_ARG, MPI_Comm_size(WORLD, NULL));
  CHECK_CLASS(MPI_ERR_REQUEST, MPI_Wait(&comm, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_REQUEST, MPI_Start(&request));
  CHECK_CLASS(MPI_ERR_TOPOLOGY, MPI_Cartdim_get(WORLD, &value));
  CHECK_CLASS(MPI_ERR_DIMS, MPI_Dims_create(7, 2, (int[]){2, 0}));
  CHECK_CLASS(MPI_ERR_KEYVAL, MPI_Comm_set_attr(WORLD, MPI_TAG_UB, NULL));
  CHECK_CLASS(MPI_ERR_GROUP, MPI_Group_size(MPI_GROUP_NULL, &value));
  CHECK_CLASS(MPI_ERR_TYPE, MPI_Type_free(&predefined));
  MPI_Type_vector(2, 1, 2, MPI_CHAR, &uncommitted);
  CHECK_CLASS(MPI_ERR_TYPE, MPI_Send(&value, 1, uncommitted, 0, 0, WORLD));
  MPI_Comm_group(WORLD, &group);
  CHECK_CLASS(MPI_ERR_RANK, MPI_Group_incl(group, 2, (int[]){1, size}, &result));
  MPI_Type_free(&uncommitted), MPI_Group_free(&group);
}

static void stale_handles_are_refused(void) {
  MPI_Request request;
  MPI_Comm comm;
  if (!is_sluice()) return;
  MPI_Irecv(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD, &request);
  MPI_Comm_dup(WORLD, &comm);
  MPI_Request old_request = request;
  const MPI_Comm old_comm = comm;
  MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Comm_free(&comm);
  CHECK_CLASS(MPI_ERR_REQUEST, MPI_Wait(&old_request, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Comm_rank(old_comm, &value));
}

static void truncation_spoils_only_its_own_message(void) {
  for (int count = 10; count <= 100000; count *= 100) {
    int *out = numbered(count, rank), *in = numbered(count, -1);
    MPI_Request requests[4];
    MPI_Status statuses[4];
    for (int i = 0; i < 3; ++i) MPI_Isend(out, count, MPI_INT, right, i, WORLD, &requests[i]);
    in[count / 2] = 77;
    CHECK_CLASS(MPI_ERR_TRUNCATE, MPI_Recv(in, count / 2, MPI_INT, left, 0, WORLD, statuses));
    CHECK(statuses[0].MPI_SOURCE == left && in[count / 2] == 77);
    MPI_Irecv(in, 1, MPI_INT, left, 1, WORLD, &requests[3]);
    CHECK_CLASS(MPI_ERR_IN_STATUS, MPI_Waitall(1, &requests[3], statuses));
    CHECK_CLASS(MPI_ERR_TRUNCATE, statuses[0].MPI_ERROR);
    CHECK_CLASS(MPI_SUCCESS, MPI_Recv(in, count, MPI_INT, left, MPI_ANY_TAG, WORLD, statuses));
    CHECK(statuses[0].MPI_TAG == 2 && is_numbered(in, count, left));
    CHECK_CLASS(MPI_SUCCESS, MPI_Waitall(3, requests, statuses));
    free(in), free(out);
  }
}

static MPI_Comm blamed;
static int blamed_class;

static void record(MPI_Comm* comm, int* code, ...) {
  blamed = *comm;
  blamed_class = class_of(*code);
  MPI_Iprobe(0, 99, *comm, &value, MPI_STATUS_IGNORE); /* so no lock may be held */
}

static void a_handler_is_inherited_and_hears_of_its_requests(void) {
  MPI_Errhandler handler;
  MPI_Comm parent, child;
  MPI_Request request;
  MPI_Comm_create_errhandler(record, &handler);
  MPI_Comm_dup(WORLD, &parent);
  MPI_Comm_set_errhandler(parent, handler);
  MPI_Errhandler_free(&handler);
  MPI_Comm_split(parent, 0, 0, &child);
  MPI_Comm_free(&parent);
  CHECK_CLASS(MPI_ERR_RANK, MPI_Send(&value, 1, MPI_INT, size, 0, child));
  CHECK(blamed == child && blamed_class == MPI_ERR_RANK);
  MPI_Comm_call_errhandler(child, MPI_ERR_OTHER);
  CHECK(blamed_class == MPI_ERR_OTHER);
  if (is_sluice()) {
    MPI_Irecv(NULL, 0, MPI_INT, left, 0, child, &request);
    MPI_Send(&rank, 1, MPI_INT, right, 0, child);
    CHECK_CLASS(MPI_ERR_TRUNCATE, MPI_Wait(&request, MPI_STATUS_IGNORE));
    CHECK(blamed == child && blamed_class == MPI_ERR_TRUNCATE && request == MPI_REQUEST_NULL);
  }
  MPI_Comm_free(&child);
}

static void codes_have_a_text(void) {
  int error_class, code;
  CHECK(text_has(MPI_Send(&value, 1, MPI_INT, 12345, 0, WORLD), "12345"));
  MPI_Add_error_class(&error_class);
  MPI_Add_error_code(error_class, &code);
  MPI_Add_error_string(code, "the model has a hole");
  CHECK(class_of(code) == error_class && text_has(code, "hole"));
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  RUN(bad_arguments_are_refused);
  RUN(stale_handles_are_refused);
  RUN(truncation_spoils_only_its_own_message);
  RUN(a_handler_is_inherited_and_hears_of_its_requests);
  RUN(codes_have_a_text);
  return MPI_Finalize();
}
