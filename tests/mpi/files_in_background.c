/* Nonblocking file calls, which Sluice runs on threads of its own, in a program that has one. */
#define _GNU_SOURCE
#include <glob.h>
#include <pthread.h>

#include "file_helpers.h"

enum { kBlock = 50, kBlocks = 200, kShare = kBlock * kBlocks };

static void read_back(MPI_File file, MPI_Offset position, int seed) {
  int* in = calloc(kShare, sizeof *in);
  SUCCEEDS(MPI_File_read_at_all(file, position, in, kShare, MPI_INT, MPI_STATUS_IGNORE));
  CHECK(is_numbered(in, kShare, seed));
  free(in);
}

/* Rank 0 writes for the others. It makes no call, or only a receive, until rank 1 has finished. */
static void a_collective_write_goes_on_while_its_rank_is_busy(void) {
  MPI_File file = open_in_blocks("data", kBlock);
  for (int computes = 0; computes <= 1; ++computes) {
    int* out = numbered(kShare, rank + computes);
    MPI_Request request;
    SUCCEEDS(MPI_File_iwrite_at_all(file, 0, out, kShare, MPI_INT, &request));
    while (rank == 0 && computes && rmdir(path_of("done")) != 0) usleep(1000);
    if (rank == 0 && !computes) MPI_Recv(NULL, 0, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
    SUCCEEDS(MPI_Wait(&request, MPI_STATUS_IGNORE));
    if (rank == 1 && computes) CHECK(mkdir(path_of("done"), 0700) == 0);
    if (rank == 1 && !computes) MPI_Send(NULL, 0, MPI_INT, 0, 0, WORLD);
    read_back(file, 0, rank + computes);
    free(out);
  }
  MPI_File_close(&file);
}

static pthread_t main_thread;
static int types_deleted;

static void add_on_main_thread(void* in, void* in_out, int* count, MPI_Datatype* type) {
  (void)type;
  CHECK(pthread_equal(pthread_self(), main_thread));
  for (int i = 0; i < *count; ++i) ((int*)in_out)[i] += ((int*)in)[i];
}

static int delete_on_main_thread(MPI_Datatype type, int key, void* value, void* state) {
  (void)type, (void)key, (void)value, (void)state;
  CHECK(pthread_equal(pthread_self(), main_thread));
  ++types_deleted;
  return MPI_SUCCESS;
}

/* Rank 0 joins the reduction late, and the write later still. So the others' file threads are
   waiting for messages when those of the reduction come. */
static void the_programs_callbacks_stay_on_its_thread(void) {
  MPI_File file = open_in_blocks("data", kBlock);
  int* out = numbered(kShare, rank);
  int key, sum;
  MPI_Op add;
  MPI_Datatype share;
  MPI_Request reducing, writing;
  MPI_Op_create(add_on_main_thread, 1, &add);
  MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, delete_on_main_thread, &key, NULL);
  MPI_Type_contiguous(kShare, MPI_INT, &share);
  MPI_Type_commit(&share);
  MPI_Type_set_attr(share, key, NULL);

  if (rank == 0) usleep(20000);
  MPI_Iallreduce(&rank, &sum, 1, MPI_INT, add, WORLD, &reducing);
  if (rank == 0) usleep(20000);
  SUCCEEDS(MPI_File_iwrite_at_all(file, 0, out, 1, share, &writing));
  MPI_Type_free(&share);
  usleep(100000);
  SUCCEEDS(MPI_Wait(&writing, MPI_STATUS_IGNORE));
  MPI_Wait(&reducing, MPI_STATUS_IGNORE);
  CHECK(sum == size * (size - 1) / 2 && types_deleted == 1);
  MPI_Op_free(&add);
  MPI_Type_free_keyval(&key);
  MPI_File_close(&file);
  free(out);
}

static void many_calls_may_be_pending_on_many_files(void) {
  enum { kFiles = 10, kCallsPerFile = 20, kCount = kShare / kCallsPerFile };
  MPI_File files[kFiles];
  MPI_Request requests[kFiles * kCallsPerFile];
  int* out = numbered(kShare, rank);
  for (int i = 0; i < kFiles; ++i) files[i] = open_in_blocks((char[]){'a' + i, 0}, kBlock);
  for (int i = 0; i < LENGTH(requests); ++i) {
    const int part = i / kFiles;
    /* The ranks go through the files in different orders. */
    SUCCEEDS((part % 4 ? MPI_File_iwrite : MPI_File_iwrite_all)(
        files[(i + rank) % kFiles], out + part * kCount, kCount, MPI_INT, &requests[i]));
  }
  SUCCEEDS(MPI_Waitall(LENGTH(requests), requests, MPI_STATUSES_IGNORE));
  for (int i = 0; i < kFiles; ++i) {
    read_back(files[i], 0, rank);
    MPI_File_close(&files[i]);
  }
  free(out);
}

static void a_write_cannot_be_cancelled_and_may_be_looked_at(void) {
  MPI_File file = open_in_blocks("data", kBlock);
  int* out = numbered(kShare, rank);
  MPI_Request request;
  MPI_Status status;
  SUCCEEDS(MPI_File_iwrite(file, out, kShare, MPI_INT, &request));
  SUCCEEDS(MPI_Cancel(&request));
  for (int done = 0; !done;) SUCCEEDS(MPI_Request_get_status(request, &done, &status));
  CHECK(count_in(&status, MPI_INT) == kShare);
  SUCCEEDS(MPI_Wait(&request, &status));
  int cancelled;
  MPI_Test_cancelled(&status, &cancelled);
  CHECK(!cancelled && count_in(&status, MPI_INT) == kShare);
  read_back(file, 0, rank);
  MPI_File_close(&file);
  free(out);
}

static void set_default_stack_size(size_t bytes) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  CHECK(pthread_attr_setstacksize(&attributes, bytes) == 0);
  CHECK(pthread_setattr_default_np(&attributes) == 0);
  pthread_attr_destroy(&attributes);
}

static void a_rank_that_cannot_start_a_thread_still_takes_part(void) {
  MPI_File file = open_in_blocks("data", kBlock);
  int* out = numbered(kShare, rank);
  MPI_Request requests[2];
  if (rank == 1) set_default_stack_size((size_t)1 << 60);
  SUCCEEDS(MPI_File_iwrite_all(file, out, kShare, MPI_INT, &requests[0]));
  SUCCEEDS(MPI_File_iwrite(file, out, kShare, MPI_INT, &requests[1]));
  if (rank == 1) set_default_stack_size(8 << 20);
  SUCCEEDS(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE));
  read_back(file, 0, rank);
  read_back(file, kShare, rank);
  MPI_File_close(&file);
  free(out);
}

static void one_ranks_mistake_fails_a_collective_call_on_all(void) {
  MPI_File file = open_in_blocks("data", kBlock), other;
  MPI_Request request;
  int code = MPI_File_iwrite_all(file, &rank, rank == 1 ? -1 : 1, MPI_INT, &request);
  if (rank != 1) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK_CLASS(MPI_ERR_COUNT, code);

  SUCCEEDS(MPI_File_write_all_begin(file, &rank, 1, MPI_INT));
  if (rank != 1) SUCCEEDS(MPI_File_write_all_end(file, &rank, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_IO, MPI_File_write_all_begin(file, &rank, 1, MPI_INT));
  if (rank == 1) SUCCEEDS(MPI_File_write_all_end(file, &rank, MPI_STATUS_IGNORE));

  CHECK_CLASS(MPI_ERR_ARG, MPI_File_open(WORLD, path_of("data"), MPI_MODE_RDONLY, MPI_INFO_NULL,
                                         rank == 1 ? NULL : &other));
  MPI_File_close(&file);
}

/* The program neither waits for the request nor closes the file. */
static int finalize_finishes_a_pending_write(void) {
  static int out[kShare];
  MPI_File file = open_in_blocks("data", kBlock);
  MPI_Request request;
  const int descriptor = open(path_of("data"), O_RDONLY);
  MPI_Barrier(WORLD);
  if (rank == 0) CHECK(unlink(path_of("data")) == 0 && rmdir(folder) == 0);
  SUCCEEDS(MPI_File_iwrite_all(file, out, kShare, MPI_INT, &request));
  SUCCEEDS(MPI_Finalize());
  return lseek(descriptor, 0, SEEK_END) != size * (off_t)sizeof out;
}

/* The ID of the thread that runs file calls, or 0 if there is none. */
static int file_thread(void) {
  int found = 0;
  glob_t threads;
  CHECK(glob("/proc/self/task/*", 0, NULL, &threads) == 0);
  for (size_t index = 0; index < threads.gl_pathc; ++index) {
    char path[64], name[16] = "";
    snprintf(path, sizeof path, "%s/comm", threads.gl_pathv[index]);
    const int descriptor = open(path, O_RDONLY);
    if (descriptor < 0) continue;
    if (read(descriptor, name, sizeof name - 1) > 0 && strcmp(name, "sluice-file\n") == 0) {
      found = atoi(strrchr(threads.gl_pathv[index], '/') + 1);
    }
    close(descriptor);
  }
  globfree(&threads);
  return found;
}

static int thread_after_a_write(MPI_File file) {
  MPI_Request request;
  SUCCEEDS(MPI_File_iwrite_at(file, rank, &rank, 1, MPI_INT, &request));
  SUCCEEDS(MPI_Wait(&request, MPI_STATUS_IGNORE));
  return file_thread();
}

/* A busy machine may come between any two calls, so one pair in many is enough. */
static void calls_in_quick_succession_share_a_thread_that_then_ends(void) {
  MPI_File file = open_new("data");
  while (file_thread() != 0) usleep(1000); /* one that has been joined stays listed for a moment */
  int was_shared = 0;
  for (int pair = 0; pair < 200 && !was_shared; ++pair) {
    const int first = thread_after_a_write(file);
    was_shared = first != 0 && thread_after_a_write(file) == first;
  }
  CHECK(was_shared);
  while (file_thread() != 0) usleep(1000);
  thread_after_a_write(file);
  SUCCEEDS(MPI_File_close(&file));
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  main_thread = pthread_self();
  if (!is_sluice()) return MPI_Finalize();
  make_folder();
  RUN(a_collective_write_goes_on_while_its_rank_is_busy);
  RUN(the_programs_callbacks_stay_on_its_thread);
  RUN(many_calls_may_be_pending_on_many_files);
  RUN(a_write_cannot_be_cancelled_and_may_be_looked_at);
  RUN(calls_in_quick_succession_share_a_thread_that_then_ends);
  RUN(a_rank_that_cannot_start_a_thread_still_takes_part);
  RUN(one_ranks_mistake_fails_a_collective_call_on_all);
  return finalize_finishes_a_pending_write();
}
