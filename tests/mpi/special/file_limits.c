/* MPI-IO at its edges, for test_library.py: file_limits CASE FILE */
#include <signal.h>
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

int main(int count, char** arguments) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(count == 3);
  if (strcmp(arguments[1], "large-count") == 0) large_count(arguments[2]);
  if (strcmp(arguments[1], "crash") == 0) crash(arguments[2], 1);
  if (strcmp(arguments[1], "crash-nonblocking") == 0) crash(arguments[2], 0);
  return MPI_Finalize();
}
