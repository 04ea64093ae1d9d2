/* MPI-IO at its edges, for test_library.py: file_limits CASE FILE */
#include <signal.h>
#include <sys/resource.h>
#include <unistd.h>

#include "../check.h"

static MPI_File file;

static int open_file(const char* name) {
  return MPI_File_open(WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
}

/* Rank 0 moves more than 2^31 items. Memory that is only read needs no pages. */
static void large_count(const char* name) {
  const MPI_Count large = (1L << 31) + 5, count = rank == 0 ? large : 1;
  const MPI_Offset start = rank == 0 ? size : rank;
  char* data = calloc(count, 1);
  MPI_Count moved;
  MPI_Status status;
  MPI_Request request;
  CHECK(open_file(name) == MPI_SUCCESS);
  data[count / 2] = 'm';
  data[count - 1] = 'z';
  CHECK(MPI_File_write_at_all_c(file, start, data, count, MPI_CHAR, &status) == MPI_SUCCESS);
  MPI_Get_elements_x(&status, MPI_CHAR, &moved);
  CHECK(moved == count);
  MPI_Barrier(WORLD);
  MPI_File_get_size(file, &moved);
  CHECK(moved == size + large);

  data[count / 2] = data[count - 1] = 0;
  MPI_File_iread_at_c(file, start, data, count, MPI_CHAR, &request);
  CHECK(MPI_Wait(&request, &status) == MPI_SUCCESS);
  MPI_Get_elements_x(&status, MPI_CHAR, &moved);
  CHECK(moved == count && data[count - 1] == 'z' && (rank != 0 || data[count / 2] == 'm'));
  MPI_File_close(&file);
  free(data);
}

/* Rank 3 dies while the others wait for it in a collective write, of either kind. */
static void crash(const char* name, int is_blocking) {
  MPI_Request request;
  MPI_Offset bytes;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  CHECK(open_file(name) == MPI_SUCCESS);
  /* The others must have returned from their open, or the crash would fail that instead. */
  if (rank != 3) MPI_Send(NULL, 0, MPI_INT, 3, 0, WORLD);
  for (int other = 0; rank == 3 && other < 3; ++other) {
    MPI_Recv(NULL, 0, MPI_INT, other, 0, WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 3) usleep(200000), raise(SIGKILL);
  int code = is_blocking ? MPI_File_write_at_all(file, rank, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE)
                         : MPI_File_iwrite_at_all(file, rank, "x", 1, MPI_CHAR, &request);
  if (code == MPI_SUCCESS && !is_blocking) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(class_of(code) == MPI_ERR_OTHER && text_has(code, "job-fatal error: "));
  CHECK(MPI_File_get_size(file, &bytes) == MPI_SUCCESS && bytes == 0);
  CHECK(text_has(MPI_File_close(&file), "job-fatal error: "));
  puts("the write failed");
  fflush(stdout);
  _exit(1);
}

static void on_file_error(MPI_File* failed, int* code, ...) {
  if (*failed == file && text_has(*code, "job-fatal error: ")) puts("the file's handler heard");
}

static void on_world_error(MPI_Comm* failed, int* code, ...) {
  if (*failed == WORLD && text_has(*code, "job-fatal error: ")) puts("the world's handler heard");
}

/* Rank 3 dies while the others' writes are pending. */
static void crash_with_handlers(const char* name) {
  MPI_Errhandler handler;
  MPI_Request requests[2];
  MPI_Comm_create_errhandler(on_world_error, &handler);
  MPI_Comm_set_errhandler(WORLD, handler);
  CHECK(open_file(name) == MPI_SUCCESS);
  MPI_File_create_errhandler(on_file_error, &handler);
  MPI_File_set_errhandler(file, handler);
  for (int other = 0; rank == 3 && other < 3; ++other) {
    MPI_Recv(NULL, 0, MPI_INT, other, 0, WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 3) raise(SIGKILL);
  MPI_File_iwrite_at_all(file, rank, "x", 1, MPI_CHAR, &requests[0]);
  MPI_Irecv(NULL, 0, MPI_INT, 3, 0, WORLD, &requests[1]);
  MPI_Request sending;
  MPI_Isend(NULL, 0, MPI_INT, 3, 0, WORLD, &sending);
  CHECK(MPI_Wait(&requests[0], MPI_STATUS_IGNORE) != MPI_SUCCESS);
  CHECK(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE) != MPI_SUCCESS);
  fflush(stdout);
  _exit(1);
}

static long peak_mebibytes(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss >> 10;
}

/* Each file stays open after a collective write that fills the buffers of the rank that writes. */
static void many_files(const char* name) {
  enum { kFiles = 20, kBlock = 1 << 16, kBytes = 4 << 20 };
  char* data = calloc(kBytes, 1);
  MPI_Datatype blocks;
  MPI_Type_vector(kBytes / kBlock, kBlock, kBlock * size, MPI_CHAR, &blocks);
  MPI_Type_commit(&blocks);
  const long before = peak_mebibytes();
  for (int i = 0; i < kFiles; ++i) {
    CHECK(open_file(name) == MPI_SUCCESS);
    MPI_File_set_view(file, rank * kBlock, MPI_CHAR, blocks, "native", MPI_INFO_NULL);
    CHECK(MPI_File_write_all(file, data, kBytes, MPI_CHAR, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  }
  printf("%ld\n", peak_mebibytes() - before);
  free(data);
}

/* After its first byte, each of 8 ranks has a range of 2^61 bytes left. Most file systems refuse
   such an offset, and then the write must fail. */
static void far_apart(const char* name) {
  const MPI_Aint places[] = {0, 1L << 30, (1L << 30) + (1L << 61) - 1};
  char in[4] = "";
  MPI_Info hints;
  MPI_Datatype bytes;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "romio_cb_write", "enable");
  MPI_Type_create_hindexed_block(3, 1, places, MPI_CHAR, &bytes);
  MPI_Type_commit(&bytes);
  CHECK(open_file(name) == MPI_SUCCESS);
  CHECK(MPI_File_set_view(file, rank, MPI_CHAR, bytes, "native", hints) == MPI_SUCCESS);
  if (MPI_File_write_at_all(file, 0, "abc", 3, MPI_CHAR, MPI_STATUS_IGNORE) == MPI_SUCCESS) {
    MPI_File_read_at(file, 0, in, 3, MPI_CHAR, MPI_STATUS_IGNORE);
    CHECK(strcmp(in, "abc") == 0);
  }
  MPI_File_close(&file);
  MPI_Type_free(&bytes);
  MPI_Info_free(&hints);
}

int main(int count, char** arguments) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(count == 3);
  if (strcmp(arguments[1], "large-count") == 0) large_count(arguments[2]);
  if (strcmp(arguments[1], "crash") == 0) crash(arguments[2], 1);
  if (strcmp(arguments[1], "crash-nonblocking") == 0) crash(arguments[2], 0);
  if (strcmp(arguments[1], "crash-with-handlers") == 0) crash_with_handlers(arguments[2]);
  if (strcmp(arguments[1], "many-files") == 0) many_files(arguments[2]);
  if (strcmp(arguments[1], "far-apart") == 0) far_apart(arguments[2]);
  return MPI_Finalize();
}
