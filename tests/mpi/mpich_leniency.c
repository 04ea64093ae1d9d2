/* What MPICH accepts beyond the letter of the standard. The default, fatal handler is in force. */
#include "check.h"

static void a_graph_may_list_missing_neighbours(void) {
  const int ends[] = {rank > 0 ? rank - 1 : MPI_PROC_NULL,
                      rank < size - 1 ? rank + 1 : MPI_PROC_NULL};
  int got[] = {-7, -7}, sources[2], destinations[2];
  MPI_Comm line;
  MPI_Dist_graph_create_adjacent(WORLD, 2, ends, MPI_UNWEIGHTED, 2, ends, MPI_UNWEIGHTED,
                                 MPI_INFO_NULL, 0, &line);
  MPI_Dist_graph_neighbors(line, 2, sources, MPI_UNWEIGHTED, 2, destinations, MPI_UNWEIGHTED);
  MPI_Neighbor_alltoall((int[]){rank, rank}, 1, MPI_INT, got, 1, MPI_INT, line);
  for (int i = 0; i < 2; ++i) {
    CHECK(sources[i] == ends[i] && destinations[i] == ends[i]);
    CHECK(got[i] == (ends[i] == MPI_PROC_NULL ? -7 : ends[i]));
  }
  MPI_Comm_free(&line);
}

static void check_is_empty_and_free(MPI_Datatype type) {
  MPI_Aint lower, extent;
  int bytes;
  MPI_Type_commit(&type);
  MPI_Type_size(type, &bytes);
  MPI_Type_get_extent(type, &lower, &extent);
  CHECK(bytes == 0 && lower == 0 && extent == 0);
  MPI_Bcast(&bytes, 1, type, 0, WORLD);
  MPI_Type_free(&type);
}

static void an_array_may_have_no_rows(void) {
  const int ways[] = {MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC, MPI_DISTRIBUTE_NONE};
  const int orders[] = {MPI_ORDER_C, MPI_ORDER_FORTRAN};
  MPI_Datatype type;
  for (int i = 0; i < LENGTH(orders); ++i) {
    MPI_Type_create_subarray(2, (int[]){0, 3}, (int[]){0, 2}, (int[]){0, 1}, orders[i], MPI_INT,
                             &type);
    check_is_empty_and_free(type);
  }
  for (int i = 0; i < LENGTH(ways); ++i) {
    const int processes = ways[i] == MPI_DISTRIBUTE_NONE ? 1 : size;
    MPI_Type_create_darray(processes, rank % processes, 1, (int[]){0}, &ways[i],
                           (int[]){MPI_DISTRIBUTE_DFLT_DARG}, &processes, MPI_ORDER_C, MPI_INT,
                           &type);
    check_is_empty_and_free(type);
  }
}

static void an_empty_subarray_may_start_beyond_the_array(void) {
  const int orders[] = {MPI_ORDER_C, MPI_ORDER_FORTRAN};
  int cells[5 * 3] = {0}, bytes;
  MPI_Aint lower, extent;
  MPI_Datatype type;
  for (int i = 0; i < LENGTH(orders); ++i) {
    MPI_Type_create_subarray(2, (int[]){5, 3}, (int[]){0, 2}, (int[]){6, 1}, orders[i], MPI_INT,
                             &type);
    MPI_Type_commit(&type);
    MPI_Type_size(type, &bytes);
    MPI_Type_get_extent(type, &lower, &extent);
    CHECK(bytes == 0 && lower == 0 && extent == sizeof cells);
    MPI_Bcast(cells, 1, type, 0, WORLD);
    MPI_Type_free(&type);
  }
}

static void a_colour_may_be_negative(void) {
  MPI_Comm part;
  int members;
  MPI_Comm_split(WORLD, rank == 0 ? 0 : rank == 1 ? -2 : -1, 0, &part);
  MPI_Comm_size(part, &members);
  CHECK(members == (rank < 2 ? 1 : size - 2));
  MPI_Comm_free(&part);
}

static void a_message_of_no_items_needs_no_datatype(void) {
  const MPI_Datatype none = MPI_DATATYPE_NULL;
  MPI_Request request;
  MPI_Message message;
  MPI_Status status;
  MPI_Irecv(NULL, 0, none, left, 0, WORLD, &request);
  MPI_Send(NULL, 0, none, right, 0, WORLD);
  MPI_Wait(&request, &status);
  MPI_Isend(NULL, 0, none, right, 0, WORLD, &request);
  MPI_Recv(NULL, 0, none, left, 0, WORLD, &status);
  MPI_Wait(&request, &status);
  MPI_Isend(NULL, 0, none, right, 0, WORLD, &request);
  MPI_Mprobe(left, 0, WORLD, &message, &status);
  MPI_Mrecv(NULL, 0, none, &message, &status);
  MPI_Wait(&request, &status);
  MPI_Sendrecv(NULL, 0, none, right, 0, NULL, 0, none, left, 0, WORLD, &status);
  CHECK(status.MPI_SOURCE == left && count_in(&status, MPI_INT) == 0);
}

static void the_last_code_has_a_class(void) {
  if (is_sluice()) CHECK(class_of(MPI_ERR_LASTCODE) == MPI_ERR_LASTCODE);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(a_graph_may_list_missing_neighbours);
  RUN(an_array_may_have_no_rows);
  RUN(an_empty_subarray_may_start_beyond_the_array);
  RUN(a_colour_may_be_negative);
  RUN(a_message_of_no_items_needs_no_datatype);
  RUN(the_last_code_has_a_class);
  return MPI_Finalize();
}
