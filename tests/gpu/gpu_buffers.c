/* Every kind of call must leave the same bits in a GPU's memory, gaps included, as it leaves in the
   host's. The argument is the path of a scratch file. */
#include <unistd.h>

#include "gpu_memory.h"

enum { MOST_RANKS = 8, LARGEST = 300000 };

/* A case gets two arrays of 2 * size * count floats. */
typedef void Case(float* in, float* out, int count);

static const char* path;
static MPI_Datatype type; /* one of which has `count` floats */

static void sends(float* in, float* out, int count) {
  MPI_Request requests[4];
  MPI_Irecv(out, 1, type, left, 0, WORLD, &requests[0]);
  MPI_Ssend(in, count, MPI_FLOAT, right, 0, WORLD);
  MPI_Bsend(in, 1, type, right, 1, WORLD);
  MPI_Message message;
  MPI_Mprobe(left, 1, WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Imrecv(out + 2 * count, count, MPI_FLOAT, &message, &requests[1]);
  MPI_Irecv(out + 4 * count, 1, type, rank, 2, WORLD, &requests[2]);
  MPI_Isend(in + 1, 1, type, rank, 2, WORLD, &requests[3]);
  MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
  MPI_Sendrecv_replace(in, 1, type, left, 3, right, 3, WORLD, MPI_STATUS_IGNORE);
}

static void persistent_requests_see_new_data(float* in, float* out, int count) {
  MPI_Request requests[2];
  MPI_Datatype freed;
  MPI_Type_dup(type, &freed);
  MPI_Recv_init(out, 1, freed, left, 0, WORLD, &requests[0]);
  MPI_Send_init(in, 1, freed, right, 0, WORLD, &requests[1]);
  MPI_Type_free(&freed);
  for (int step = 0; step < 2; ++step) {
    MPI_Startall(2, requests);
    usleep(3000); /* the progress thread, which has no context, takes over */
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    MPI_Reduce_local(out, in, count, MPI_FLOAT, MPI_SUM);
  }
  for (int i = 0; i < 2; ++i) MPI_Request_free(&requests[i]);
}

/* These overflow a small pool. */
static void unexpected_messages(float* in, float* out, int count) {
  enum { MESSAGES = 12 };
  const int each = count / MESSAGES;
  MPI_Request requests[MESSAGES];
  for (int i = 0; i < MESSAGES; ++i) {
    MPI_Isend(in + i * each, each, MPI_FLOAT, right, i, WORLD, &requests[i]);
  }
  MPI_Barrier(WORLD);
  for (int i = MESSAGES - 1; i >= 0; --i) {
    MPI_Recv(out + i * each, each, MPI_FLOAT, left, i, WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Waitall(MESSAGES, requests, MPI_STATUSES_IGNORE);
}

static void absolute_addresses(float* in, float* out, int count) {
  MPI_Aint addresses[2];
  MPI_Get_address(in, &addresses[0]);
  MPI_Get_address(out, &addresses[1]);
  MPI_Datatype both;
  MPI_Type_create_hindexed_block(2, count, addresses, MPI_FLOAT, &both);
  MPI_Type_commit(&both);
  MPI_Bcast(MPI_BOTTOM, 1, both, 1, WORLD);
  MPI_Type_free(&both);
}

static void rooted_collectives(float* in, float* out, int count) {
  int counts[MOST_RANKS], places[MOST_RANKS];
  for (int i = 0; i < size; ++i) counts[i] = 1, places[i] = size - 1 - i;
  MPI_Gatherv(in, count, MPI_FLOAT, out, counts, places, type, 1, WORLD);
  MPI_Scatter(out, 1, type, in, 1, type, 1, WORLD);
  MPI_Bcast(in + 2 * count, 1, type, 2, WORLD);
}

static void exchanges(float* in, float* out, int count) {
  MPI_Request request;
  MPI_Iallgather(in, count, MPI_FLOAT, out, 1, type, WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Alltoall(MPI_IN_PLACE, 0, MPI_FLOAT, in, 1, type, WORLD);
}

static void all_to_all_and_neighbours(float* in, float* out, int count) {
  MPI_Comm ring;
  MPI_Cart_create(WORLD, 1, &size, (int[]){1}, 0, &ring);
  MPI_Alltoall(in, 1, type, out, count, MPI_FLOAT, WORLD);
  MPI_Neighbor_alltoall(out, 1, type, in, 1, type, ring);
  MPI_Comm_free(&ring);
}

static void reductions(float* in, float* out, int count) {
  MPI_Allreduce(in, out, 1, type, MPI_SUM, WORLD);
  MPI_Reduce(in, out + 2 * count, count, MPI_FLOAT, MPI_SUM, 1, WORLD);
  MPI_Scan(in, out + 3 * count, count, MPI_FLOAT, MPI_SUM, WORLD);
  MPI_Exscan(in, out + 4 * count, count, MPI_FLOAT, MPI_SUM, WORLD);
  MPI_Reduce_scatter_block(in, out + 5 * count, count, MPI_FLOAT, MPI_SUM, WORLD);
  MPI_Allreduce(in, out + 6 * count, count, MPI_FLOAT, MPI_SUM, MPI_COMM_SELF);
  MPI_Allreduce(MPI_IN_PLACE, in, count, MPI_FLOAT, MPI_SUM, WORLD);
}

static void subtract(void* in, void* in_out, int* count, MPI_Datatype* unused) {
  (void)unused;
  for (int i = 0; i < *count; ++i) ((float*)in_out)[i] -= ((float*)in)[i];
}

static void users_operation_gets_host_memory(float* in, float* out, int count) {
  MPI_Op op;
  MPI_Op_create(subtract, 0, &op);
  MPI_Allreduce(in, out, count, MPI_FLOAT, op, WORLD);
  MPI_Reduce_local(in, out + count, count, MPI_FLOAT, op);
  MPI_Op_free(&op);
}

static void packing(float* in, float* out, int count) {
  const int bytes = 3 + count * (int)sizeof *in;
  MPI_Pack(in, 1, type, out, bytes, &(int){3}, WORLD);
  MPI_Unpack(out, bytes, &(int){3}, in + 2 * count, 1, type, WORLD);
  MPI_Pack_external("external32", in, 1, type, out + 2 * count, bytes, &(MPI_Aint){3});
  MPI_Unpack_external("external32", out + 2 * count, bytes, &(MPI_Aint){3}, in + 4 * count, 1,
                      type);
}

static void files(float* in, float* out, int count) {
  const MPI_Offset own = (MPI_Offset)sizeof *in * 2 * count * rank;
  const MPI_Offset second = own + (MPI_Offset)sizeof *in * count;
  MPI_File file;
  MPI_Request request;
  MPI_File_open(WORLD, path, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_File_write_at(file, own, in, 1, type, MPI_STATUS_IGNORE);
  MPI_File_write_at_all(file, second, in + 1, 1, type, MPI_STATUS_IGNORE);
  MPI_File_read_at_all(file, own, out, 1, type, MPI_STATUS_IGNORE);
  MPI_File_iread_at(file, second, out + 2 * count, 1, type, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

static void origin_of_a_window(float* in, float* out, int count) {
  float* exposed;
  MPI_Win window;
  MPI_Win_allocate(count * (MPI_Aint)sizeof *in, sizeof *in, MPI_INFO_NULL, WORLD, &exposed,
                   &window);
  MPI_Win_fence(0, window);
  MPI_Put(in, 1, type, right, 0, count, MPI_FLOAT, window);
  MPI_Win_fence(0, window);
  MPI_Get_accumulate(in, 1, type, out, 1, type, left, 0, count, MPI_FLOAT, MPI_SUM, window);
  MPI_Win_fence(0, window);
  MPI_Get(out + 2 * count, 1, type, right, 0, count, MPI_FLOAT, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
}

/* Leaves both arrays in `result`. */
static void run_in(Case* run, int count, const enum Kind kinds[2], const float* start,
                   float* result) {
  static float* arrays[2][KINDS];
  const size_t floats = (size_t)2 * size * count;
  for (int i = 0; i < 2; ++i) {
    float** array = &arrays[i][kinds[i]];
    if (!*array) *array = allocate(kinds[i], sizeof(float) * 2 * size * LARGEST);
    upload(kinds[i], *array, start + i * floats, floats * sizeof(float));
  }
  run(arrays[0][kinds[0]], arrays[1][kinds[1]], count);
  for (int i = 0; i < 2; ++i) {
    download(kinds[i], result + i * floats, arrays[i][kinds[i]], floats * sizeof(float));
  }
}

static void compare_all_cases(int count) {
  Case* const cases[] = {sends,
                         persistent_requests_see_new_data,
                         unexpected_messages,
                         absolute_addresses,
                         rooted_collectives,
                         exchanges,
                         all_to_all_and_neighbours,
                         reductions,
                         users_operation_gets_host_memory,
                         packing,
                         files,
                         origin_of_a_window};
  const enum Kind kinds[][2] = {
      {HOST, HOST}, {DEVICE, DEVICE}, {HOST, DEVICE}, {DEVICE, HOST}, {POOLED, MANAGED}};
  const size_t bytes = sizeof(float) * 4 * size * count;
  float *start = malloc(bytes), *expected = malloc(bytes), *result = malloc(bytes);
  for (size_t i = 0; i < bytes / sizeof(float); ++i) start[i] = (float)drand48();
  MPI_Type_commit(&type);
  for (int each = 0; each < LENGTH(cases); ++each) {
    run_in(cases[each], count, kinds[0], start, expected);
    for (int pair = 1; pair < (count == LARGEST ? 2 : LENGTH(kinds)); ++pair) {
      run_in(cases[each], count, kinds[pair], start, result);
      const int is_same = memcmp(result, expected, bytes) == 0;
      if (!is_same) fprintf(stderr, "case %d, %d floats, pair of kinds %d\n", each, count, pair);
      CHECK(is_same);
    }
  }
  MPI_Type_free(&type);
  free(start), free(expected), free(result);
}

static void device_memory_is_refused_where_it_would_be_used_in_place(void) {
  void* memory = allocate(DEVICE, 4096);
  MPI_Win window;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  int code = MPI_Win_create(memory, 4096, 1, MPI_INFO_NULL, WORLD, &window);
  CHECK(class_of(code) == MPI_ERR_BUFFER && text_has(code, "MPI_Win_create") &&
        text_has(code, "GPU"));
  CHECK(text_has(MPI_Buffer_attach(memory, 4096), "MPI_Buffer_attach: the buffer for buffered"));
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_ARE_FATAL);
  MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  CHECK(text_has(MPI_Win_attach(window, memory, 4096), "MPI_Win_attach: a window cannot"));
  CHECK(MPI_Win_attach(window, allocate(MANAGED, 4096), 4096) == MPI_SUCCESS);
  MPI_Win_free(&window);
}

static void host_memory_works(void) {
  int ranks = 1;
  MPI_Allreduce(MPI_IN_PLACE, &ranks, 1, MPI_INT, MPI_SUM, WORLD);
  CHECK(ranks == size);
}

int main(int argc, char** argv) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(argc == 2 && size <= MOST_RANKS);
  path = argv[1];
  srand48(rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  CHECK(MPIX_Query_cuda_support() && !MPIX_Query_hip_support() && !MPIX_Query_ze_support());
  RUN(host_memory_works);
  CHECK(!dlopen("libcuda.so.1", RTLD_NOW | RTLD_NOLOAD));
  load_driver();
  RUN(host_memory_works);
  start_driver();
  RUN(device_memory_is_refused_where_it_would_be_used_in_place);

  MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
  const int counts[] = {12, 12000, 36000, LARGEST};
  for (int i = 0; i < LENGTH(counts); ++i) {
    MPI_Type_contiguous(counts[i], MPI_FLOAT, &type);
    compare_all_cases(counts[i]);
    MPI_Type_vector(counts[i] / 6, 6, 11, MPI_FLOAT, &type);
    compare_all_cases(counts[i]);
  }
  MPI_Datatype backwards;
  MPI_Type_vector(8, 3, -5, MPI_FLOAT, &backwards);
  MPI_Type_create_hindexed_block(1, 1, (MPI_Aint[]){40 * sizeof(float)}, backwards, &type);
  MPI_Type_free(&backwards);
  compare_all_cases(24);
  return MPI_Finalize();
}
