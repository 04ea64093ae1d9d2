/* after_a_crash FILE: what survivors can still do. test_library.py reads the file afterwards. */
#include <signal.h>

#include "../check.h"

int main(int count, char** arguments) {
  MPI_File file;
  MPI_Info hints;
  MPI_Datatype pair;
  int number = -1;
  start_test(MPI_THREAD_SINGLE);
  CHECK(count == 2);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "romio_cb_write", "enable");
  CHECK(MPI_File_open(WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, hints, &file) ==
        MPI_SUCCESS);
  const char synced = (char)('a' + rank), saved = (char)('A' + rank);
  CHECK(MPI_File_write_at_all(file, rank, &synced, 1, MPI_CHAR, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  CHECK(MPI_File_sync(file) == MPI_SUCCESS);
  /* The others must have returned from their sync, or the crash would fail that instead. */
  if (rank != size - 1) MPI_Send(NULL, 0, MPI_INT, size - 1, 0, WORLD);
  for (int other = 0; rank == size - 1 && other < rank; ++other) {
    MPI_Recv(NULL, 0, MPI_INT, other, 0, WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == size - 1) raise(SIGKILL);

  CHECK(text_has(MPI_Barrier(WORLD), "job-fatal error: "));
  CHECK(MPI_Comm_rank(WORLD, &number) == MPI_SUCCESS && number == rank);
  CHECK(MPI_Comm_size(WORLD, &number) == MPI_SUCCESS && number == size);
  CHECK(MPI_Type_contiguous(2, MPI_CHAR, &pair) == MPI_SUCCESS);
  CHECK(MPI_Type_size(pair, &number) == MPI_SUCCESS && number == 2);
  CHECK(MPI_Type_free(&pair) == MPI_SUCCESS && MPI_Info_free(&hints) == MPI_SUCCESS);
  CHECK(MPI_File_write_at(file, size + rank, &saved, 1, MPI_CHAR, MPI_STATUS_IGNORE) ==
        MPI_SUCCESS);
  return 0;
}
